# Seconds under load, and what a parcel costs

All runs are on eleven cores of a busy machine, with two for each operator. `seconds` had 100 good requests a second and as many bad, for 30 s across a close. Each figure is one run unless it says otherwise.

## Why finalize took 3.5 s

It took 1.7 s at 7 a second. We logged each stage at the door. These are medians, in ms.

| Stage | Before | 23553f10 |
|---|---|---|
| From the core's having the request to its parcel | 948 | 70 |
| One examination of a door's parcels | 640 | 63 |
| From the parcel to its seal | 1,301 | 365 |
| From the seal to the answer | 1,893 | 1,016 |
| Endorsers in a seal | 5 | 7 |
| **Finalize, as clients saw it: median and p99** | **4,800 and 9,160** | **1,770 and 2,640** |

The stages in the second column are from the first 11 s of their run.

A task held one of the operator's spare cores from its start to its sync, and with two cores there is one. But an RSA key's test waits 50 ms for others to join it, for the subject and again for the account.
So seven doors' tasks waited in turn, and none could join another's test. Late answers then made seals of five, which wait half a tick to be listed and a round trip more to be answered.
That is why two dead operators had made it quicker. A task now takes a core only while it checks proofs.

**Wrong guesses:** the commit that blocks the loop, and scans at each slice. In `BenchmarkSevenCores` the loop takes 6 µs for an entry, and seven cores together issue 11,700 a second on three processors.

## What a parcel costs

However small, it costs each operator nine signatures and three syncs. `clean-acme` at 375 a second gave these certificates for each CPU-second of the busiest operator.

| Design | Certificates | Finalize's median | Taken |
|---|---|---|---|
| Ten packings a second | 643 | 0.80 s | |
| Four in a tick | 726 | 0.84 s | 8f3564d0 |
| Also: a seal is forwarded only if it waits, and an operator's own signatures are not checked | 736, 728, 750 | 0.85, 0.78, 0.75 s | 8f3564d0. The gain is within the noise, but 30 of a seal's 36 messages go |
| Also: [a busy door packs once, just in time for the next proposal](../experiments/one-parcel-a-tick.patch) | 803, 743 | 1.01, 1.04 s | No. Across continents that quarter of a second would miss the median of 2 s |

The write-ahead log no longer starts a file for each slice, but for each MiB at most. That was not timed.

## With two out

| Just after d537ef42 | Finalize: median | p99 |
|---|---|---|
| Two killed 7 s before the close | 2.04, 1.88 | 4.30, 3.81 |
| Two lying | 2.46 | 4.89 |

A close ends the parcels under way, and in 30 s those are more than one in a hundred. Since 11170eb4 a leader no longer waits half a tick for an operator that three doors' seals lack.

## More load must not mean less

A door gave a parcel up after 4 s, and packed its requests again while the first still waited to be examined. It now keeps one for 20 s while more than f have yet to answer.

## Catching up

Both of these were found by reading, and have only unit tests and the benchmark below.

- An operator that was back from a partition counted as reachable, though it was hundreds of slices behind. Every seal waited a tick for it, and it took in parcels that it could not endorse. From 16 slices behind, neither is so.
- At 1,500 a second a page of the past is one slice. With one page in each round trip, a distant operator would hardly gain on the log. It now asks four peers for four pages at once.

`BenchmarkTwoCatchUp` has only the seven cores, on three processors and links with no delay, at 1,500 a second. After a minute out, two operators caught up in 1.6 s.
The p99 was 1.6 s while they were out, and 1.4 s afterwards. The live heap of all seven together was 184 MiB after 90,000 entries, and 289 MiB after 150,000 with the two back.

## Budgets

With a third of keys ML-DSA we take an order with its proof to be 4 kB. At 6,400 a second the busiest door then sends 8 MB a second, and 12 with two out, and has two seconds of that unsettled.
So its budget grew from 32 to 48 MiB, of which it uses half, and its share of a proposal from 8 to 24 MiB. At 64 MiB two liars took 203 MiB, which is over their test's bound of 192.
A slice's 7 MiB holds about 8,000 such entries. None of this has run at 6,400 a second with real orders.
