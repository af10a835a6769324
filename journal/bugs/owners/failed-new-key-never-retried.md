# A failed renew --force --new-key was never tried again

**Found by** an independent test of the owner's tools. It said that the next run would. That run found nothing due, and exited with 0.

**Cause.** `pending.json` was the only record of the wish, and a rejection removed it.

**Fix.** `renewal-due` keeps the site due until a certificate comes. It names the key to replace, so one that the owner has put there since is spared.

**Test.** `TestAFailedWishIsTriedAgain`.

**Cost.** One more file for each forced renewal.
