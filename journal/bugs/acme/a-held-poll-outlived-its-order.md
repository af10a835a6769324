# A held poll outlived its order

**Found by** CI, where `ci/different-fives` lost a good owner before any receipt, on a machine that three larger scenarios kept busy.

**How it showed.** In the record, the slowest owners made an order at one door, heard nothing for 23 s, and did the same at the next. Their 60 s were gone at the third. At that scenario's period of 3 s, an order had expired long before its poll came back.

**Cause.** An order that expires in the line does not change, so nothing ended the wait of its poll. Polls were woken only when old orders were cleared, which first happens after eight batches and two minutes.

**Fix.** The polls of challenges are woken after each batch. One whose order can go on is held again, and its client sees nothing.

| Eight copies of the scenario at once, on 32 cores | Runs that lost an owner | Slowest receipt of each run |
|---|---|---|
| Before | 2 of 8 | 43 to 59 s |
| After | 0 of 8 | 37 to 46 s |

The scenario is unchanged. An owner there still gives up after 60 s, so a machine that is slow enough can fail it.

**Test.** `TestAHeldPollEndsWhenItsOrderExpiresInLine`. **Cost.** None found. A log that is over eight batches old already woke them after each.

**What failed.** Waking them from the orders' own loop. At a door with nothing else to do, that loop sleeps through a publication.
