# Format 2

The first release's formats had no room for revocations or amendments, no signature that a certificate could carry, and no
date on a verdict. All of that touches signed bytes, so it was changed once. `docs/reference/formats.md` has the result.

## The boundary

An operator may hold a lock from before the upgrade, and the window under that lock is in format 1. So the new program must be
able to finish a format 1 close, bit for bit.

| Rule | Verdict |
|---|---|
| A batch number in the configuration or the policy | No. A manual step, and a lock may lie beyond any number chosen |
| The plan: stay in format 1 until a decided cut has three new reports; the **next** batch is format 2 | Sound, but window n does not show what n+1 will be. That needs a flag in a format 1 outcome list, for operators that adopt n without its cut. A new consortium would need a special case, or begin with a format 1 batch |
| Every report in the cut is new | No. Two liars could keep one old report in most cuts, and so keep the age limit off |
| **Batch n is format 2 if window n−1 is, or if more than f reports of its own cut are** | Chosen |

The release cannot parse a cut with a new report, so it never voted for one, and no old lock is on one. A cut of old reports
tallies as it always did. The format is a function of the cut and the last window, like all else in the tally, so it is agreed
with the value and needs no state. Any cut of a new consortium has three honest reports, so it begins in format 2.

An old report stays admissible for ever, and its clock reads as the batch's close. A liar could claim that time anyway. One
consequence: in the boundary batch, two honest old reports and one liar can hold the cut's time at the close, which is no
worse than the format 1 batch before it.

Records, reports and list headers mark format 2 in their first byte. The message version could not do it: reports travel
inside cuts, and stored messages are passed on as they are. The two releases are kept apart by ALPN, so a half-upgraded
consortium is a partitioned one, and the existing safety argument covers it. Letting them talk would have kept issuance going a little longer, and
would have made every message that changes later a question of compatibility. The data directory's version is raised at the first
start, so that the release refuses it plainly, before it meets a record that it cannot parse.

## The date of a yes

| Where the date goes | Cost for each yes | Verdict |
|---|---|---|
| Beside each ID in a record | 4 to 8 bytes on the wire and disk, and as much in each link, which has 4 now | Exact, and doubles the lanes' memory |
| **One for each record: the oldest** | none | Chosen. The writer keeps yeses that are over 15 minutes from the first out of the record, so an old one cannot age fresh ones much |
| In the outcome list, one for each line | 4 bytes a line | No. It must be the oldest of the line's yeses, so a liar could age the honest ones and have a waiting request rejected |
| In the list, for each line and operator | ends the sharing of findings between lines | No |
| **In the list's header, one for each operator: its oldest** | none | Chosen. A liar ages only its own |

Both choices only ever make a yes older. The price is a CAA check that was not yet needed, and only after about seven hours.
An operator keeps the date of its own yeses, 8 bytes a request, because it says a yes again when a cut has missed it.

A first version took the header's date from any yes to a request "not yet tallied". That set is not the same at every operator
for IDs that have left the history, which is harmless for entries, since those are past their lifetime. But a liar's yes to such
an ID would have made honest operators compute different headers. It was found by reading, before it ran. The date now comes from
the requests that the list itself has.

A rehearsal counts before the cut's time is known. It remembers the oldest yes that it took and the newest that it left, and the
close counts again only if the real limit falls outside those two.

After an outage the operator forgets the yeses that are within half an hour of the limit, its own and others', so that the
ordinary machinery takes them up. Its own are marked so that only CAA is asked: the challenge is long gone. The report waits
for as long as those checks keep ending. A fixed patience of two minutes would need 2,000 checks a second for a full batch,
from resolvers that have just come back with empty caches.

`BenchmarkClose/250000` on four busy cores, two runs each, side by side: 80 and 85 ms in the release and 80 and 90 ms now
without a rehearsal; 23 and 25 ms against 25 and 28 ms after one.

## Subtree signatures

They ride in the operator's signature on the window that has the batch's number, so a mirror needs no new resource, and the
sign-once record covers them. A separate resource for each batch would have needed its own store, tip, copying and audit.
A signed window of seven grows from 50 kB to 78 kB. A relying party takes a delta with window signatures only: 17,284 bytes.

An operator that was away signs the windows that it missed, whole, with a checkpoint timestamp of zero, since a real one would
claim that it knew of no larger log. It signs only those that an unbroken chain of `previous` hashes ties to the window that its
node has decided and synced. The tip listed only eight windows, so it gained runs of signers for the older live ones.
Format 1 batches get no subtree signature: the form is for certificates newer than a client's view, and those are in format 2.

## One key, one log

| Where the key's log is recorded | Verdict |
|---|---|
| In the data directory | No. Founding again begins by moving that aside |
| In a file beside the key | The shipped layout gives the operator's user the key file and not its folder. A copy of the key would leave the record behind |
| **In the key file, as a line that PEM readers pass over** | Chosen |

It is written before the first signature, and not at `init`, so an operator that was handed a wrong policy file can still
correct that. A read-only key file may go on with a log that it has begun, since the upgrade must need no manual step, and may not begin one.

The limit: a key of the release that was never writable under this build, or a copy taken before its first signature, has
no record. Nothing on the machine can tell it from a new key.

## What the tests found

- The audit skipped the null tiles before batch 0 and before an empty batch, and the export left out the partial tile that an
  empty batch now makes. Both had assumed that an empty batch does not move the log.
- The simulator, begun on format 1, showed an entry made at its last chance in a format 1 batch that was never made again. That
  is format 1's rule, which must be kept to match the release, so the promise starts at the boundary.
- The release refuses a format 2 view as "signed window has the wrong length", and not by its version byte, because it counts
  the signatures before it reads the window. The changelog quotes those words.
