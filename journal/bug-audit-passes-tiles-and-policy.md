# The audit passed a forged tile, and another log's policy

**Found by** an independent test of the operator's tools, with a proxy before an honest mirror.

**Cause.** Whether a source still serves a batch that it calls pruned was asked only by a bulk read. The policy file was never read.

**Fix.** The audit also asks for the batch's first tile, and checks the tiles if that comes. A policy file must parse and have the log's founding hash.

**Tests.** `TestTilesAreCheckedThoughTheBulkReadSaysPruned` and `TestThePolicyFileIsChecked`.

**Cost.** One more call for each pruned batch. A source that withholds a pruned batch's first tile and forges a later one still passes, as does a policy file with an approved amendment
that the log never recorded. To ask for every tile of every pruned batch would take as long as an audit of the whole history.
