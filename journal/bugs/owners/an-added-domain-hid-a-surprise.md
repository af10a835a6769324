# `watch --state` hid another customer's key for a domain that was added

**Found by** a model-run test of mirrors and readers. An entry for two domains had been listed as known while only one was watched.

**Cause.** The state said only whether an entry had been listed, and whether as revoked. Adding a domain also dropped the skipped batches, and the expired ones that were still to come.

**Fix.** The state says whether it was listed as unknown too, which its files already had. An entry is listed, and the hook called, when that changes. Starting again keeps every batch that was still to be searched.

**Tests.** `TestAKnownKeyIsASurpriseForADomainThatIsAdded` and `TestAddingADomainDropsNoBatchThatWasStillToBeSearched`.

**Cost.** None.
