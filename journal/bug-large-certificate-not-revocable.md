# ACME cannot revoke a large standalone certificate

**Found by** an independent test of the log: one of 17,772 bytes got 413.

**Cause.** The call has the certificate in base64 twice, and becomes the request's proof, which has at most 32 KiB.

**Fix.** None: operators of earlier releases would refuse a longer proof. The error and the manual say that the compact form will do.

**Tests.** `TestKnownBugLargeStandaloneCertificateCannotBeRevoked` is expected to fail.

**Cost.** None.
