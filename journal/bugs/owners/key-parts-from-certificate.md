# `key.pem` was not the key of `cert.pem` after a crash and a failed request

**Found by** a second independent test of the owner's tools. A change of key was killed once its certificate was kept. A `request` failed, and `renew` then wrote the new `cert.pem` beside the old key, with exit 0.

**Cause.** Only `next.key` said that `key.pem` had to change, and the request removed it.

**Fix.** `keyToSwitchTo` also changes the key whenever the two files are a pair that the new certificate would part.

**Test.** `TestAKeyFollowsItsCertificateWithoutNextKey`.

**Cost.** None.
