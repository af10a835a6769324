# One stranded entry had a liar's whole lane proved at once

**Found by** an independent test of the core's fixes. A liar put a copy of one stranded entry in each parcel
of 50,000 requests with wrong P-384 signatures. No receipt came for 55 s after the close.

**Cause.** The fix that validates every stranded entry wants each parcel with a copy of it. All were
proved whole and at once, outside the doors' turns. Offers and rehearsals waited behind them.

**Fix.** Parcels that no honest operator is known to hold take turns (`node/sifting.go`). At its turn, a
parcel has only the proofs checked of requests that still need a check. The copies that outcomes name have a line of
their own.

**Not chosen.** Turns alone. Each copy would cost 256 proofs, and a sound one could wait 14 minutes.

**Test.** `TestAStrandedEntryHasOnlyItsOwnProofChecked`, `TestOnlyTheNamedProofsAreChecked`.

**Cost.** Such parcels are read from the disk, about 512 requests at a time in each line. That includes honest
parcels whose holders a restart has forgotten. A sound copy that no outcome names can still wait behind a liar's copies.
