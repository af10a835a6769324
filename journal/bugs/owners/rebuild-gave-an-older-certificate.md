# `rebuild` gave an older certificate

**Found by** a model-run test of mirrors and readers. One honest source lacked the newest batch, and about half the runs wrote the certificate before. An open batch that could not be read did the same.

**Cause.** A hint does not say which batches it covers. The open batch's error was dropped once a closed batch had a certificate.

**Fix.** A hint counts only from a source whose tip, read first, has the newest batch. An open batch that no source would show, or whose entries cannot be read, is an error. `--batch` still gives a closed batch's.

**Tests.** `TestRebuildGivesNoOlderCertificateForASourcesLag` and `TestRebuildGivesNoOlderCertificateForAnOpenBatchThatItCannotRead`.

**Cost.** One more call for a hint.
