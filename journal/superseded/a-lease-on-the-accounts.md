# A lease on the accounts

**The problem.** A door asked a quorum about the account at `newOrder` and again at finalize, in case it had missed a key change or a deactivation. Each took a round trip to the fourth nearest peer, and 12 messages.

| Option | For | Against |
|---|---|---|
| Ask nobody | The endorsers refuse a former key anyway | At a door that missed the change, a thief could spend the account's limits, and bind a ready order to its own key |
| Let the challenges' answers and the endorsements carry it | No new message | They come after the steps that the question guards |
| One question for all the orders of a step | Few messages | The round trips stay |
| **A lease** | No message and no wait for an order | An end is confirmed 2 s later while any operator does not answer |

Only the last was built. A busy door copies its peers' feed of endings twice a second, and trusts its copy for 2 s from when it *asked* four of them. An end is confirmed once all have it, or 2 s after five do.
By then any lease rests on questions sent after that, and one of the five who gave it is honest and had the end. No clocks are compared. A door with no lease asks as before.
If a suspended machine's clock stands still, its door can overlook an end for 2 s, and the endorsers still refuse.

## Figures

| Change | Measure | Before | After |
|---|---|---|---|
| The lease (4ec889fe), with checks that start before the next sync, and at most 50 ms between syncs where it was 100 (12d8ca91). They were not measured apart, and other parts changed between the two builds | Medians in `clean-acme`, with no link delay, on 10 or 11 cores, one run each: `newOrder`; challenge; the whole wait | 0.11; 0.31; 1.33 s | 0.03; 0.15; 0.95 s |
| The guard against loops in bbolt's pages follows a mapping, where it read each page (aa2b364c) | `BenchmarkNewAccount`, three runs in turn, on three busy cores | 270, 498, 494 µs | 187, 179, 194 µs |

With all of that day's changes, `seconds.toml` at 67 good requests a second, on 11 shared cores, had a median wait of 5.1 s at aa2b364c and 3.2 s at fa35a8b9. Each run left one order of 100 names at its challenges, 35 s after the load.

## Left as it was

- The scan of all inquiries, four times a second, did not show in the profile at 440 orders a second.
- An order's status is made twice, for its finalize and for its download. That was 2.2% of the CPU in all.
- Questions about challenges and about accounts still have a window each.

The lease is now on the log: see [accounts from the log](../decisions/accounts-from-the-log.md).
