# ACME cannot revoke a large standalone certificate

**Found by** an independent test of the log: one of 17,772 bytes got 413.

**Cause.** The call has the certificate in base64 twice, and becomes the request's proof, which has at most 32 KiB.

**Fix.** None: operators of earlier releases would refuse a longer proof. The error and the manual say that the compact form will do.

The client's signature covers every byte, so the door cannot put the compact form in its place. A proof could hold the DER once, undoing both encodings, but 100 long names with five signatures pass 32 KiB even so.
And an operator that cannot read one proof holds nothing else in its parcel. So it takes a new format.

**Tests.** `TestKnownBugLargeStandaloneCertificateCannotBeRevoked` is expected to fail.

**Cost.** None.
