# A forced renewal that failed early was forgotten

**Found by** an independent test of the owner's tools. After a slip in `renewal.toml`, `renew --force --new-key` said that the next run tries again. That run left the old key in service.

**Cause.** The wish was written down only when the order was made.

**Fix.** It is also written when a site fails before that. In a directory that is not trusted, the error says to give `--force` again.

**Test.** `TestAWishIsNotDropped`. **Cost.** None. Nothing else was tried.
