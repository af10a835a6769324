# A passing read error erased a sound batch

**Found by** an independent test of the operator's tools. All operators had pruned a batch. After three seconds of EIO, the one mirror that had it cut its file down to the outline.

**Cause.** A file that fails becomes an unfinished copy, and three steps then destroyed it before there was anything to replace it. Resuming cut off all after the last bundle that it could read.
A failed rename left the file where keeping the outline deletes it. A failed sync removed the copy.

**Fix.** Resuming cuts nothing off. A file that a rename left behind [is taken back](disk-away-erases-the-archive.md). The copy of an expired batch outlives a failed sync.
If no source offers the entries, the follower reads the copy again, after a second at first and in the end once an hour.

**Tests.** `TestAPassingFaultErasesNoExpiredBatch` and `TestTheLastArchiveServesABatchThatCanBeReadAgain`.

**Cost.** A mended file keeps its bad bytes, so it can be twice its size. An expired batch that is installed after a failed sync may prove damaged after a power cut, and is then fetched again.
