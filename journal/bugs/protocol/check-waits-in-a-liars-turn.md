# An owner who began at a lying door was held up at honest ones

**Found by** [a review](../../reviews/review-of-the-switch.md), by reading.

**Cause.** One check answered every door, and it waited in the turn of the first that asked. A liar can fill its own turn.

**Fix.** When another door repeats its question about a check that has had no verdict for 5 s, a second check runs in that door's turn. The first verdict answers all, and ends the other.
A check for each door from the start would have multiplied the visits to every site whose owner tries several doors.

**Tests.** `TestADoorDoesNotWaitInAnothersTurn`. It was not staged on real processes.

**Cost.** A slow site whose owner has tried several doors gets that many visits from each operator.

**Replaced.** That cost was a regression: see [one check in several turns](../../decisions/one-check-in-several-turns.md).
