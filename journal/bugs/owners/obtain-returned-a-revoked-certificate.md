# `Obtain` returned a certificate that the same client had revoked

**Found by** a model-run test of a provider's program. It resumed an order two batches later, and got no error.

**Cause.** A standalone form verifies under any view, or none, so no window was fetched.

**Fix.** Once a certificate's batch has closed, the client needs the newest window, or the word of five operators that they have none newer. A list that it has read counts as a close, in case its clock is slow.

**Tests.** `TestAResumedOrderBringsNoRevokedCertificate`.

**Cost.** Such an order waits while a window is overdue and under five operators answer.
