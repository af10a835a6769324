# A key change stranded an acknowledged order while two operators were down

**Found by** a model-run test of ACME orders under faults. An operator that had missed the finalize was needed for a second entry, after the account had changed its key.

**Cause.** It wanted five peers as witnesses that the finalize came first, and four were up. It did not look in its own log.

**Fix.** An entry in the endorser's own log is that proof. The packer's word for one is not.

**Tests.** `TestAnEntryShowsThatAFinalizeCameBeforeAKeyChange`.

**Cost.** One look-up for each repeat.
