# A liar's reading of the core that issues in slices

Read whole, by a reader who wrote none of it: `seal`, `verdict`, `apply`, `slicer`, `agree`, the messages and evidence of slices, `slicedriver`, `slicehost`, `origins`,
and the open batch and the cosignatures in `logstore`. Of `slicesim`, only the stores, the desk and the auditor. For each promise the question was which execution
breaks it, with two liars, a crash at any write, an old disk, a wrong clock, an outage or an amendment.

No execution was found with two heads for a number, an honest key that signs two, or an entry that names a validator who did not pass it or follows a revocation.
The faults were in answers, in durability and in what one liar can take. Each has a test that failed before its fix. The simulator had reported none of them.

## Faults

**A certificate left with its signatures on no disk.** The log does not sync cosignatures on an ordinary slice, since "the caller keeps it too". The core's own write
waited for the next effect that needed a sync. Each side relied on the other, and a pulse announced the signatures as synced. After a power cut, an entry whose fifth validator
stayed away never got its compact form: shown on real files too. A pulse that announces new signatures now waits for the sync. In the simulator's benchmark, one run each,
the median wait went from 1.39 to 1.40 s, and from 6.78 to 6.95 s with syncs of 250 ms. With two near liars the p99 went from 3.4 to 4.4 s, and with two far ones
from 3.3 to 3.7. Those figures are for the first six fixes together.

**Without `instant`, one liar could strand any native request.** It packed the request first in each batch, with four honest yeses and its own, and signed nothing.
The honest door saw an entry that only the close could judge, and waited, batch after batch. It now waits for another door's entry only if that has every operator that passed the request.

**A revocation was granted by a head that lacked it.** A slice goes to the index while its decision is being synced, so after a crash the index can be ahead of the core.
The door took "granted" from the index, and the slice from the core. The index now says how far it is.

**One message made 226 MiB of copies in one step.** A want may have 256 names, and they may all be the same parcel's. A peer is now served 8 MiB from memory in a round of pulses.

**A liar could stop an operator that was catching up.** It sent the signatures on a close and the next change within one step. The close was then never the last slice when
the core looked for an amendment to prove, and the log refuses a window without its amendment. The core now looks before each decision.

**An order never ended after a long outage.** The closes that catch up move the index's horizon past the order's batch, while the door looks nothing up. The index then
could not vouch for it. A door that has had one whole answer, and has seen every slice since, needs no other.

**A made-up revocation cost 32,768 look-ups before its proof was read.** One took 0.39 ms, so a parcel of 256 would hold a core for nearly an hour, and tasks share the cores.
Nothing is looked up now until the proof and the authority have passed. A true list of that size would have stopped its door for 13 s, so `origins` also keeps the last tile that it parsed:
neighbouring entries take 0.02 to 0.03 ms each. Both times are on the simulated disk.

**A check could be 8 h 5 min old at issuance.** The limit left 5 minutes for the endorsement, but a leader can also date its slice 5 minutes back. It now leaves 15.

**A door could store a parcel that it could not read.** A revocation's related entries have a limit in the parser, and had none in the verdict. The door would have said yes
to its own parcel, and failed at its next start. It takes a list of the operators' with over 16,000 scattered repeats.

An endorser also took its index for whole without asking. No execution was found in which that matters, since a leap lands before any live request. It asks now.

A tenth fault was found by the simulator in the same minutes: a value that a quorum had prevoted, with its body on no disk after an outage, was proposed again for ever.
Its scripted test is with the others, in `slicer/hostile_test.go`.

With the fixes, 1,999 of 2,000 new seeds passed. In seed 720087 of `--amend --revoke --outage` the auditor wanted an answer from a door that the run had stopped, and never started again.

## Suspected, and sound

By argument, not by test.

| Suspicion | Why not |
|---|---|
| A seal's `Ref` lies about its parcel's door, size or batch | Honest endorsers sign all of it |
| A seal is listed again, after a catch-up or by a liar | A yes is void once its request is entered, and traces last exactly as long as endorsements |
| A revocation races with a repeated entry | Each entry has its request's earlier ones, so `gained` finds it from any of them |
| A seal makes `apply` fail, so that every honest leader's round fails | Each error needs an item that three honest endorsers refuse |
| A message is checked under keys that an amendment has since replaced | It has the revision that it was read under, and early ones are judged again |
| A lying source changes part of a change | The head covers all of it, and the head's hash is known first |
| A liar's recall makes a task fail, and so stops the core | What is absent is nil at each store |
| `notary.logged` or `insert` meets a missing head | Only `prune` and a leap remove signed heads, and neither runs beside a Publish |
| Honest heads fail `Agrees`, and so frame their signers | Each case of a pending amendment was followed through |
| Votes, early messages or heads grow without bound | Eight rounds ahead, 32 for each peer, and one for each set of signers |
| A store grows with the slices | The write-ahead log is pruned at each snapshot, `recent` by batch, and the journal by bundle |

## Left

- **An operators' list of over 32,768 entries covers no repeats.** One that is scattered over many tiles still takes seconds to look up, during which its door packs nothing.
- **After a restart and a long outage, or a leap, a request may get no final answer.** Every peer may have dropped its batch too, so asking them is not enough. The host must settle orders as slices are appended.
- **A native request's rejection can rest on two liars' noes and one honest one.** The liars can still say yes to another door, so the owner is refused a certificate that then exists.
- **A quorum of retired keys** can sign a false head for a batch within the horizon. The notary checks it only with `Agrees`, and would pass it to the log.
- **An operator that replays** dates its checkpoint signatures by its clock, though it may know of a larger log.
- A withdrawn request stays in the door's idle list for as long as the door cannot pack.

These come from reading. One more was seen in runs, and is cured by [the copy](../decisions/copying-requests-after-a-leap.md): an operator that had leapt lacked the requests of the entries that it passed over, and so could block a revocation or miss its repeats.

## Where the simulator was kinder

As it stood when it was read. It has since been made strict in the first two rows, and about votes in pulses.

| The fake | The real one |
|---|---|
| `Cosign` syncs, so "never stranded" could not fail on a missing sync | Syncs only what a view needs |
| `Publish` takes any chain, and never refuses | Refuses a window whose amendment it lacks |
| A task reads and writes at one instant | `Find` runs beside `Append`, and two doors' tasks can race for one order |
| A look-up is free, and tasks share no cores | See above |
| `Listed` knows every key at once, and `Follow` copies an honest peer at once | The lists come later, from sources that may lie |
| `Grant` has no ration | It may say no after the verdict's yes |

The auditor skipped pulses, so it did not check that votes enclosed in them were synced. Its bound on a door's bytes grows with every parcel that the door has ever sealed.
It excused a request that the index could no longer answer, and a rejection with a liar's no in it.
