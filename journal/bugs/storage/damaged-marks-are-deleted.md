# A flooded list's marks were deleted when no peer could replace them

**Found by** reading, in an independent test of the archive.

**Cause.** If the marks could not be read, for any reason, and three peers did not agree on new ones at once, the file was removed. A request that had lapsed was then `expired`, which is final, and health was green.
Answers that were cut short were also padded with zeros and counted, so three that broke off at one place agreed on false marks.

**Fix.** A damaged file stays until it is replaced. Health names it, a request that needs a bad part gets `tryLater`, and peers are asked every 10 s. The list itself answers meanwhile, and is not rewritten. An answer that is cut short does not count.

**Tests.** `TestDamagedMarksAreKeptUntilPeersAnswer`, which also bounds the file's size. `TestWhatAFloodedListCannotTellIsForgotten` holds what the operator says with no marks.

**Cost.** If under three peers have the marks, health fails until the list expires or the file is removed by hand.
