# The lost oldest file of `requests/` or `recent/` passed for pruned

**Found by** a model-run test that deleted each file in turn. A healthy operator called acknowledged requests and granted revocations unknown.

**Cause.** A write-ahead log noticed only a segment that was missing between two others.

**Fix.** Each segment already begins with the index of the one before. So the oldest that is left says which batches have gone, and the origins compare that with how far their marks allow pruning. A loss is damage: both folders are set aside and fetched again, and `doctor` names it. Nothing is pruned beyond the stored marks any more.

**Tests.** `TestALostOldestFileIsNotTakenForPruned`.

**Cost.** No format changes. An old copy of `recent/` beside a `requests/` that has been pruned since now has both fetched again.

**Left out.** Demanding each batch's opening: the origins do not know where an upgraded log's format 3 begins, and a wrong guess would have all seven discard their indexes.
