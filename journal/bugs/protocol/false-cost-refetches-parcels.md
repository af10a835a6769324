# One early report made honest operators send each other the same parcels until the close

**Found by** an independent test of the core. A liar held 60 MiB of parcels at a false cost, and reported that
record. The honest then sent each other 1,181 MiB in 18 s.

**Cause.** A parcel is not taken for a hold that misstates it. The trail went on lacking it, and asked every peer again every 4 s.

**Fix.** The parcel's name covers its batch and cost, so its arrival proves that the chain can never be complete. The trail ends there.

**Not tried.** Charging an unseen parcel more than its declared cost, and ignoring early reports. So the
first round of fetches is still sized by the liar's figures.

**Test.** `TestAParcelHeldAtAFalseCostIsNotFetchedAgain`.

**Cost.** A lookup in each trail for each parcel that arrives.
