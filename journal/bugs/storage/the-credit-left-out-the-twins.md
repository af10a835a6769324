# A door could store twice its credit

**Found by** [a model-run review](../../reviews/review-of-the-stores-fixes.md). On a credit of 768,000 bytes, a lying door put 1,460,000 to 1,575,000 on a peer's disk.

**Cause.** Each file of the orders got a twin, for which nobody was charged. The test was changed to leave the twins out.

**Fix.** Each byte is charged twice.

**Test.** `TestDoorIsChargedForWhatItPutsOnTheDisk` counts the whole folder again, as at `3e43c57d`.

**Cost.** The credit buys half as many orders: at the default capacity, about 500,000 usual ones in a period, where a door may enter 250,000. Half as many addresses can use it up. Both figures are calculated.
The cap on the capacity that counts went from 8 to 16 million, so that the largest consortium keeps its rate, and its use of the disk.
