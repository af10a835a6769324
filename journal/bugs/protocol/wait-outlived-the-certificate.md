# `client.Wait` outlived the certificate

**Found by** starved labs, in which a certificate expired before its owner collected it.

**Cause.** An expired certificate does not verify, so the client took it for one operator's bad answer and asked the next, for ever. By reading, so it did for a revocation whose list was no longer served.

**Fix.** An expired certificate, a pruned entry of an expired batch, and a list of one that cannot be fetched each count as that operator's claim of `expired`. Three claims end the wait with `api.ErrExpired`.

**Test.** `TestWaitEndsIfTheCertificateExpiredUncollected` has the first two. The revocation's case has none.
