# `request` cancelled a change of key that was owed

**Found by** a second independent test of the owner's tools. After a failed `renew --force --new-key`, a `request` certified the old key and cleared the note.

**Cause.** Only `renew` read `renewal-due`.

**Fix.** `request` reads it too.

**Test.** `TestAWishIsNotDropped`.

**Cost.** None.
