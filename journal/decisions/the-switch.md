# The switch to slices

The operator, both doors, the client, the upgrade and the lab changed together, and the earlier core was deleted first. The options were:

| Option | Why not, or what it cost |
|---|---|
| Both cores behind a flag, until the new one had passed | Two ways to an entry, and every test twice. Never built |
| Delete first, and fix the interfaces between the parts in advance | The tree did not build for about half an hour. `smoke` then issued 1,500 of 1,500 at its first run. Chosen |

**What the port lost.** Most bugs were rules that looked like parts of the hold, and were not: see [waiting for a spare](../bugs/acme/waiting-for-a-spare-that-cannot-come.md). The unchanged fault scenarios found them, and unit tests did not.

**The draft.** New consortia get draft 5, where the design said 9. Go 1.26 cannot parse a certificate of draft 9, and lego, Caddy and Traefik are written in Go.

## The independent checker

Its rules follow the new promises. These changed, and each other rule is as it was.

| Rule | Change | Why |
|---|---|---|
| `P1/unvalidated` | A validator must have been shown the answer before the slice, not the window | Stricter |
| `P2` | Slices, checkpoints and standalone certificates must all have the log's root at their size | Stricter |
| `P4/stranded`, `P4/not-revoked` | New; a revocation is due in its own batch, not the next | Stricter |
| `P4/false-lapse` | Gone | Nothing lapses. A door that gives up for its own reasons says "try later" |
| `P4/outcomes-differ` | Two rejections need not have the same verdicts | Each is one door's word |
| `P4/entered-twice` | A further entry may be in the same batch, and need not have a new validator. In a batch after a certificate it must have one, as before | A door packs again within seconds, and the new passer may miss that seal |

Its first run found an operator that said `expired` of an included request, once the index's horizon had passed. Its first `P4/entered-twice` was too strict: a liar can hide the signature that completes an entry.
It and the lab's rule then failed `ci/different-fives` once, on a starved machine: nine requests with a compact form were entered again, with a new validator. By reading, their five signatures were not on one head in any core. We kept no record to confirm that.
No promise forbids such an entry, and the rules of 7b43e8ed allowed it, so both rules do again.

## CI on a machine that is short of CPU

A run of the commit before the switch failed in CI, with eleven tests that keep real time. Its busy steps took twice as long as on our machine. `.ci/run` now measures how much CPU the host gives before each such step,
and runs fewer at once to match. It repeats nothing, and no test's limit depends on it. We have not seen it work on such a machine.

Our own machine gives about half of its 32 cores when all are busy, and all that is asked of it when under half are. So the thirteen hungriest scenarios now get ten usable cores each.

| Failed on the busy machine | Cause | Done |
|---|---|---|
| `ci/bare-quorum`, `ci/flood`, `ci/throttled-host` | Short of CPU, orders expired | More cores. They passed with those |
| `TestLyingFrontDoor/add-name`, once | Its port wanted a no from all five honest operators. It had three: a door asks no more after three final noes, so we take the other two to have been late | It wants three, which is what a rejection took at 7b43e8ed. It can no longer see a yes from the other two. The log must still have no forged entry |
| `TestUpgrade`, "a close that is locked", with stalls of 3 to 12 s | After a stall some operators precommit for no value, so the state that it tests never came about | It sets the state up again, at most three times |
| Four planted bugs | One no longer compiled, one needed a fault that only the old simulator had, one test had gone blind, and one was caught only by a time-out | Each is mended |
| `TestVisitsHoldNoMoreThanTheyAreCharged`, 4 of 90 runs; older than the switch | It counted garbage that two collections had not yet freed | Six collections: 0 of 150 |
