# A door with a fast clock kept contacts that it had failed to store

**Found by** [a review](../../reviews/review-of-accounts-in-the-log.md#found-and-fixed), with a real operator's clock half an hour ahead. It is fixed, and was in no release.

**Cause.** The door checked the date by its own clock, and stored the contacts before its peers refused them.

**Fix.** It first checks the date by their clocks.

**Test.** `TestADoorWhoseClockIsAheadStoresNoContacts`.
