# Catching up with 86,400 slices a day

**Problem.** An operator that is back after a second, an hour or a lost disk needs the open batch's entries, the state that agreement runs on, and the requests of one lifetime
for its endorsements. Signatures are not kept for each slice, and liars may be among those that it asks.

| Option | Verdict |
|---|---|
| Fetch each slice's signatures, proposal and parcels, and a snapshot when peers have pruned those | Two paths. Three round trips for each slice, so it needs a pipeline to outrun a tick |
| Take a page of records when three peers give the same | Needs no proof. But in a handover three honest holders may not be among the new members, and evicted keys must not count |
| A snapshot that the head covers, and one chain of records walked backwards | Nothing is stored for each slice. The snapshot needs a transfer in pieces, and the records travel twice. See [applying-a-slice.md](applying-a-slice.md) |
| **Walk the heads back from one that five have signed, and then replay the changes** | Chosen. One path for a slice or for hours. Every page is checked as it comes, so one honest peer is enough |

Only the last was built in the core. What is older than a lifetime and a batch is leapt over: the operator takes the window there with its opening, and its host copies the
public log. So heads and empty changes are kept for eight batches, whatever the age of the log. At an hour a batch, the longest replay is 18,000 slices. That is 18 pages of heads,
and 71 of changes or one for each 2 MiB of records. These are calculated: no test replays more than 200 slices.

A replay does not pass a close without five signatures on it, since the log serves every window with its own.

## Wrong guesses

- A replay could at first lag one batch behind the horizon, so that a slow one would not leap again at every close. But peers that have leapt themselves lack that batch.
  If they needed the laggard for their quorum, the horizon never moved, and the log stopped. It now leaps once it has stood still for 4 s: `TestAnOperatorLeapsOverWhatNoPeerCanReplay`.
- Any five-signed head with a higher number was a target, and one that did not follow from the operator's own stopped the core. Retired keys can sign such a head for a past batch.

## What a leap leaves out

After a leap the index lacks the requests of older batches, which revoking needs. At first nothing fetched them.

About one seed in 2,000 showed what that cost. In the first, a revocation came to a door that had leapt, for an old request with two entries. The door could not list the second, so every peer said "not yet" until
the revocation expired. Another door would have taken it. A door could learn the list from its peers' replies, but as an endorser it would still lack it, so the cure is [the copy](copying-requests-after-a-leap.md).
