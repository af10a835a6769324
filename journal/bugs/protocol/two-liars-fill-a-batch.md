# Two liars can fill a batch

**Found by** arithmetic.

**Cause.** Each operator said yes to a third of `capacity` for each door. A liar needs only three of the five honest yeses, so by asking different operators it gets five thirds of that. Two got 111%.

**Fix.** The quota is one part in 2f, so two liars get 83% at most.

**Test.** `TestADoorCannotFillABatch`.

**Cost.** An honest door can fill a quarter of a batch, and no longer a third.
