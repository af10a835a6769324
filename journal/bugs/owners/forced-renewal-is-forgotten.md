# A forced renewal that failed early was forgotten

**Found by** an independent test of the owner's tools. After a slip in `renewal.toml`, `renew --force --new-key` said that the next run tries again. That run left the old key in service.

**Cause.** The wish was written down only when the order was made.

**Fix.** It is also written when a site fails before that. In a directory that is not trusted, the error says to give `--force` again.

**Second fix.** A test of the first had an older request that was still to be tidied up, which took the note with it. A change of key now stays owed if the request that was answered is for the old key.

**Test.** `TestAWishIsNotDropped`. **Cost.** None. Nothing else was tried.
