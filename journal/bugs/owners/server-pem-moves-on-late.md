# `server.pem` moved on late

**Seen as** a certificate over 25 hours old that was not served, in two cases. Both had been kept as choices.

**A certificate that was collected late.** Its 25 hours counted from the run that got it, since a late run and a late batch looked the same. With a timer of four hours that was most certificates.
Now `Client.Published` reads the fifth timestamp among the batch's cosignatures, once for a batch in a run. We had turned that down because the public listeners alone could have been out.
But that takes all seven operators and every mirror, and the old rule did not cover such an outage either if it began just after a run. With too few timestamps the run's time still counts.

**A run that reaches no operator** [still leaves `server.pem` alone](offline-run-keeps-an-old-certificate.md), on purpose.

**Tests.** `TestServerPEMMovesOnInTime`. `TestACertificateWaitsUntilClientsCanKnowIt` still has the batch that is published late.

**Not a bug.** `cert.pem` was listed with these, for holding an older good certificate while the newest is revoked. The other way takes down a server that reads it. `TestCertPEMIsTheNewestThatWorks` asserts the rule, and that the result still reports the revocation.
