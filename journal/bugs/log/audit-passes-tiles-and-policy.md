# The audit passed a forged tile, and another log's policy

**Found by** an independent test of the operator's tools, with a proxy before an honest mirror.

**Cause.** Whether a source still serves a batch that it calls pruned was asked only by a bulk read. The policy file was never read.

**Fix.** The audit asks for each bundle of such a batch in both forms, and checks whichever come. A policy file must parse and have the log's founding hash.

**Tests.** `TestTilesAreCheckedThoughTheBulkReadSaysPruned` and `TestThePolicyFileIsChecked`.

**Cost.** A full audit of a source that prunes makes two small calls for each pruned bundle. A policy file with an approved amendment that the log never recorded still passes.

**Failed at first.** Asking only for the first bundle. A source could withhold that, and forge a later one.
