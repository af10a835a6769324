# After a lost disk, a bare quorum gave no receipt until the close

**Gone.** The code that had this fault was deleted in [the switch to slices](../../decisions/the-switch.md), and its test with it. The rest is as it was written then.

**Found by** an independent review of [sure yeses](../../superseded/sure-yeses.md), which caused it.

**How it showed.** Operator 1 lost its disk, and recovered while the only peer with its last record was down. That peer returned, and two others went down.
For the rest of the batch every request waited for its outcome, and ACME's finalize ended `processing`. Batches were on time, and nothing was lost.

**Cause.** That peer stays on the dead end, so only four heartbeats name operator 1's yeses.

**Fix** (`node/echo.go`). An operator that sees a fork of its own open lane says that lane's yeses again in the next, with their dates. All follow that lane, and a new request's last cut reads it.
It does not if its keys end in between. Messages and the tally are as they were.

| Other option | Judgement |
|---|---|
| The peer follows the longer fork | It cannot tell this fork from a liar's, which could then [take a yes back](liar-takes-its-yes-back.md) |
| It follows a fork that has every yes of the dead end | A restart could choose otherwise, so the choice would have to be stored |
| Four witnesses do for an operator that has forked | Two of them can be missing from the cut, and a third can be that operator |

**Cost.** That operator writes each yes twice, for one batch. A request that is already on its last chance gains nothing: its receipt still waits for that batch's outcome.

**Tests.** `TestALostDiskAndABareQuorumDelayNoReceipt` plays it in the simulator. `TestALostDiskAndABareQuorumGiveAReceipt` and `TestWhichYesesAreEchoed` stage one node.

## A dead end that nobody could name

**Found by** an independent review of that fix, with a script for real processes. The lost record held a parcel that only the lost disk and a dead door had.
So it was complete at no peer, no heartbeat named it, and its author never learned of the fork.

**Fix.** An operator that first sees a fork in a peer's lane sends that peer the rival record. It does so once, and the message can be lost. **Test.** `TestADeadEndWithALostParcelDelaysNoReceipt`.

That review also read that the last echoed lane stayed in memory until a restart. It now goes with its batch.

**Left open then.** The cases above, and a second lost disk in one batch, which the same review showed on real processes. A test showed that.
