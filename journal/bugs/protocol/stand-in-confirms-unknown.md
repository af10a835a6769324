# An operator that had lost `recent/` let others call an acknowledged request unknown

**Found by** a model-run test of the core. Five operators acknowledged a request. Two were rebuilt, two went down, and the fifth lost only `recent/`. All the rest then answered `unknownRequest`.

**Cause.** The stand-in that fetches the index starts from slice 0, and its pulses echoed the peers'. Barriers took that as an honest word that no later slice was signed.
The same echo ended a peer's recovery without giving back that peer's votes.

**Fix.** A stand-in echoes only a peer that is past every slice and vote of its operator's, and tells it where that operator stands.
At first it echoed nobody. A new test then deadlocked it with four restarted peers of `3e43c57d`, which serve no log until they have recovered. A new field in the pulse would have made older operators refuse it.

**Tests.** `TestAStandInEndsNoRecoveryAndPassesNoBarrier`, `TestAStandInAnswersPeersThatAreAheadOfItsOperator`.

**Cost.** With only five up, answers that need a barrier wait until the index is back.
By reading, a fifth operator that is not behind, and has lost `log/` too, still waits for four such peers until one of them is upgraded.
