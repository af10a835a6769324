# A certificate passed for the answer to a later request

**Found by** reading the owner's code for what assumes one certificate in a batch, and then by a test.

**Cause.** A site took its unfinished request for answered if it had a certificate with that key and those names, of the request's batch or later. With certificates in seconds, one from earlier in the hour fits.
So if a second `lantern request` with a wrong web root was interrupted, the next `renew` recorded that web root, and every renewal then failed.

**Fix.** The unfinished request records the index of any such certificate, and only a higher one answers it.

**Test.** `TestASlicesCertificate`, "does not answer a later request of its batch".
