# With one good request, a liar had its peers sync junk without end

**Found by** a model-run test with a mock traitor. It packed one passed request with 1 MiB of junk, and sealed it without its own yes. Each peer wrote 550 MiB in 40 s.

**Cause.** One yes has the whole parcel written. A slice that entered nothing still settled it and gave the budget back, and the ration had been paid at the first yes.

**Fix.** An endorser keeps each door's debt of stored bytes, and puts off its parcels at 64 MiB. An entry pays for itself with the largest proof, so no client can put an honest door in debt, and 128 KiB are forgiven each second.
A parcel must fit eight times, so that padded orders which a liar leaves one yes short do not shut out an honest door's ordinary ones.
Revocations and repeats have debts of their own, since liars can leave an honest door entries that nobody can mend. Those who do not endorse write only what is sealed, which takes three honest endorsers.

**Tests.** `TestADoorCannotHaveJunkWrittenWithoutEnd`.

**Cost.** A liar can still have each endorser write 384 KiB a second, which pruning removes. After a long stall with four yeses, an honest door may wait up to a minute more for a parcel of the largest size.
