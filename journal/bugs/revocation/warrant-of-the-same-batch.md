# A newer certificate of the same batch could not revoke the older

**Found by** an old bug's script. The refusal also called it older.

**Cause.** Age was compared by batch.

**Fix.** Within a batch it is compared by index.

**Tests.** `TestWithinABatchOnlyTheLaterCertificateIsAWarrant`.

**Cost.** A former owner who validated just before the new one's certificate, and finalized after it, has a warrant. Its authorizations allowed the same, for less long.
