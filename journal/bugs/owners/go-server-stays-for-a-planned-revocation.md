# A Go server kept a certificate that was about to be revoked

**Found by** a reading of the code. A site that renews within a day of a planned revocation moves `server.pem` on early. A Go server went on presenting
the old certificate to clients that do not say which batches they have, until a `renew` after the revocation: up to four hours.

**Cause.** A `Selector` reads only `certs/`, where nothing told of the operators' notice.

**Fix.** When `server.pem` leaves a certificate for that reason, it gets an empty `.leaving` file. A `Selector` then prefers any other that is not revoked.

**Test.** `TestAGoServerLeavesACertificateBeforeItsPlannedRevocation`.

**Cost.** For under a day, such clients get the larger standalone form, even if the notice is withdrawn. A server must be built again.

**Not taken.** A line in the certificate's own file: a user outside the server's group would lock it out by writing that again.
