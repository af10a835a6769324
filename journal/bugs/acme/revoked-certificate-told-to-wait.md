# A restarted door told a revoked certificate to renew in a week

**Found by** a model-run test of suspected faults. A door that started from a backup, with its peers out of reach, gave the ordinary window in 746 of 746 answers.

**Cause.** "Cannot tell" only shortened `Retry-After`.

**Fix.** A renewal that is due is told at once. Any other window needs the gate, and an entry whose revocation can be ruled out.

**Tests.** `TestRenewalIsPutOffOnlyByADoorThatHasEveryRevocation`. It replaces a test that accepted a 200 from such a door.

**Cost.** 503 in place of a guess.
