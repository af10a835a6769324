# An operator that had lost `recent/` let others call an acknowledged request unknown

**Found by** a model-run test of the core. Five operators acknowledged a request. Two were rebuilt, two went down, and the fifth lost only `recent/`. All the rest then answered `unknownRequest`.

**Cause.** The stand-in that fetches the index starts from slice 0, and its pulses echoed the peers'. Barriers took that as an honest word that no later slice was signed.
The same echo ended a peer's recovery without giving back that peer's votes.

**Fix.** A stand-in echoes nobody. It needs no recovered peer to fetch from, so this adds no cycle of waits. A new field in the pulse would have made older operators refuse it.

**Tests.** `TestAStandInEndsNoRecoveryAndPassesNoBarrier`.

**Cost.** With only five up, answers that need a barrier wait until the index is back.
