# A restart beside two liars got acknowledged orders rejected

**Found by** independent tests of the clients' record and of liars: 77 of 600.

**Cause.** The door stopped waiting for an honest operator that had been down for a time-out, and counted passes that it doubted.

**Fix.** While fewer than five passes are beyond doubt, it waits to the challenge's deadline for one that is down too. The receipt [needs five yeses](receipt-with-too-few-yeses.md).

**Tests.** `TestOperatorThatIsGoneIsAwaitedWhileAPasserIsDoubted`.

**Cost.** With two operators down and a third in doubt, each challenge takes its whole deadline.
