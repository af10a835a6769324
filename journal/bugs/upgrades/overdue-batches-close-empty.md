# After an upgrade's pause, overdue batches close without what was promised for them (open)

**Found by** a model-run test of upgrades. A pause across two closes put a revocation in the third batch. In a handover, a pause across one close lost the leaver's yes, and a request with a receipt was rejected.

**Cause.** A slice with entries must be dated before its batch's close, within five minutes of its endorsers' clocks, and of the voters'. So an overdue batch can only close.

**Considered, and not built.**

| Cure | What stands against it |
|---|---|
| Hold a batch open while it is under five minutes overdue | It needs no new rule, and would pass a test at a period of seconds. At an hour, a pause across two closes is still late |
| Date endorsements and the slice back | Those dates bound the time from a CAA check to issuance |
| Date them back only for revocations, which rest on no CAA check | It looks safe. The door, the endorser, the leader and the voters each need a mode for it, and the simulator has no upgrade to try it in |

The last is left to try. It would not save the leaver's yes.

**Tests.** `TestUpgrade`, "a long pause", has a part that is expected to fail.
