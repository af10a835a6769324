# ACME could not revoke a large standalone certificate

**Found by** an independent test of the log: one of 17,772 bytes got 413.

**Cause.** The call has the certificate in base64 twice, and becomes the request's proof, which has at most 32 KiB. The client's signature covers every byte, so the door cannot put the compact form in its place.

**Fix.** A call to revoke may have 108 KiB. One that is too long for a proof is packed: its certificate goes as DER, without the key and the names, which the request has anyway. Each operator puts the payload together again.

| Option | |
|---|---|
| Deflate the call | 100 names of 116 bytes came to 27,470 bytes, so the longest names do not fit |
| A longer proof | Its length has 16 bits, and the largest call is over 64 KiB. And an earlier release could not even parse the parcel, so a liar could stall a close during an upgrade |
| Send the call to each operator apart from the request | A new message and a new store, and a proof that no longer stands alone |
| **Leave out what the request has** | Chosen. No limit of a request changes, and a call that fitted before is passed on as before |

With the longest names, key and path, and an RSA-4096 account:

| Signatures | Orders cited | Certificate | Call | Proof |
|---|---|---|---|---|
| 7 | 100 | 48,478 | 88,323 | 27,648 |
| 11 | 1 | 58,190 | 105,589 | 30,727 |
| 13 | 1 | 63,050 | 114,229 | 35,587, which is too long |

So every certificate of a quorum of up to seven fits, and of up to eleven unless its revocation cites dozens of orders. Beyond that the answer is 413, and names the compact form.

**Tests.** `TestACallToRevokeTheLargestCertificateFitsInARequest`, `TestTheLargestStandaloneCertificateCanBeRevoked`, and with certbot `TestCertbotRevokesTheLargestStandaloneCertificate`.

**Cost.** An operator of an earlier release gives no hold to a parcel with a packed proof. A core of an earlier release drops the link of a worker that passes it a call of over 63 KiB, so cores upgrade before their workers.
