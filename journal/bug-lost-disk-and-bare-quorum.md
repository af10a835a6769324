# After a lost disk, a bare quorum gives no receipt until the close

**Found by** an independent review of [sure yeses](sure-yeses.md), which caused it. It is open.

**How it showed.** Operator 1 lost its disk, and recovered while the only peer with its last record was down. That peer returned, and two others went down.
For the rest of the batch every request waited for its outcome, and ACME's finalize ended `processing`. Batches were on time, and nothing was lost.

**Cause.** That peer stays on the dead end, so only four heartbeats name operator 1's yeses.

**Why it stays.** A peer cannot tell this fork from a liar's, and to follow it would let a liar [take a yes back](bug-liar-takes-its-yes-back.md), which is worse.
Operator 1 could say its yeses again in the next lane, which the last cut reads. But it would write two lanes at once, and that does nothing for a request on its last chance. That was not built.

**Test.** `TestKnownBugALostDiskAndABareQuorumGiveNoReceipt` is expected to fail.
