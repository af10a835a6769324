# An operator that had lost `recent/` let others call an acknowledged request unknown

**Found by** a model-run test of the core. Five operators acknowledged a request. Two were rebuilt, two went down, and the fifth lost only `recent/`. All the rest then answered `unknownRequest`.

**Cause.** The stand-in that fetches the index starts from slice 0, and its pulses echoed the peers'. Barriers took that as an honest word that no later slice was signed.
The same echo ended a peer's recovery without giving back that peer's votes.

**Fix.** A stand-in keeps the core that read the write-ahead log. It echoes a peer that is recovering, or past its operator, with that core's slice and votes. It echoes no other.

At first it echoed nobody, and then only peers that were ahead. Either could deadlock it with four restarted peers of `3e43c57d`, which serve no log until they have recovered.
Telling every peer its operator's slice failed `TestABareQuorumGoesOnAfterOneLosesItsIndex`: they then sent it no precommits. A new field in the pulse would have made older operators refuse it.

**Tests.** `TestAStandInEndsNoRecoveryAndPassesNoBarrier`, `TestAStandInAnswersPeersThatAreAheadOfItsOperator`, `TestPeersRecoverBesideAStandInThatCanFetchNothing`, `TestAStandInGivesAPeerItsVotesBack`.

**Cost.** With only five up, answers that need a barrier wait until the index is back. A second core is in memory meanwhile.
In a log that began before format 3, no core starts without the old batches, so peers of `3e43c57d` still have [their own bug](fifth-and-four-wait-for-each-other.md).
