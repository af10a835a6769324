# A test raced the mending of a list's marks

**Found by** a run of the tests on a busy machine, where `TestAFloodedListTellsWhatLapsedFromWhatWasNeverMade` failed once.

**Cause.** It makes two look-ups in damaged marks. The first has them fetched again, so the second can rightly get its answer. With a wait between the two, the test always failed.

**Fix.** The test lets everything settle after each look-up, and the third witness answers only once both are made. It demands what it did.

**Cost.** None.
