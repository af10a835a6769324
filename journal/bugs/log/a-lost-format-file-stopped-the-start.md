# An operator or mirror without `format` never started again

**Found by** two model-run tests, of disks and of mirrors. The runbook's "delete the file and restart" led to `it is neither empty nor a log store`.

**Cause.** The list of names that a store may hold lacked `cosignatures`.

**Fix.** It has that name, so `format` is written again.

**Tests.** `TestALostFormatFileIsWrittenAgain`.

**Cost.** None.
