# After a pause across two closes, one crash stranded every held request

**Found by** a model-run test of upgrades. Five upgraded, and entered requests that all seven had passed. One of the five died before the close. With six up, none got a certificate.

**Cause.** A held request that had an entry counted in only one more batch. That was overdue, and closed empty at once.

**Fix.** Its stamp follows the open batch until one has opened and closed on time after its entry. The stamp can now pass an entry, so an endorser whose index begins after that entry must look further back.

**Test.** `TestAnOverdueBatchIsNotAShortEntrysLastChance` and `TestAnIndexThatBeginsAfterAHeldRequestsEntryFindsItOrCannotTell` failed. They replace `TestAStampStaysWithItsEntry`, which kept the index's answer whole by pinning the stamp. The finder's script passes, with a crash and with a liar.

**A weaker test.** At first nothing checked that the stamp returns once the request is spent, so the planted bug `stamp-passes-an-entry` went uncaught: the recorder had settled the request before the test looked. A second model reader had the first test check the stamp after each close, before and after the recorder's turn.

**Cost.** Each door may mend it. One run made four more entries for one request.

**Later.** The mending at first ended with the request's lifetime. It [now outlasts that](a-pause-of-a-lifetime-left-one-chance.md).
