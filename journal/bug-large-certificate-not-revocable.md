# ACME cannot revoke a large standalone certificate

**Found by** an independent test of the log: one of 17,772 bytes got 413.

**Cause.** The call has the certificate in base64 twice, and becomes the request's proof, which has at most 32 KiB.

**Fix.** None: operators of earlier releases would refuse a longer proof. The error and the manual say that the compact form will do.

The client's signature covers every byte, so the door cannot put the compact form in its place. A proof could hold the call compressed, or the DER once. Measured with 100 names:

| Each name | DER | The call | Deflated |
|---|---|---|---|
| 54 bytes | 18,072 | 32,514 | 21,476 |
| 116 bytes | 24,272 | 43,537 | 27,470 |

That would fit, though the longest names of a native request would not. But `0c3b93c` cannot read such a proof, and a door cannot tell it from this release.
And an operator that cannot read one proof holds nothing else in its parcel. So it takes a new format.

**Tests.** `TestKnownBugLargeStandaloneCertificateCannotBeRevoked` is expected to fail.

**Cost.** None.
