# Short batches on slow operators

The three changes were first kept as a patch, and are in the product since fc576c25.

## The problem

`ci/bare-quorum` [loses good orders on two cores](judging-slices.md#on-too-few-cores). A trace of each vote, seal and close, and the code, gave these causes.

1. Too little CPU. The operators took 132 CPU-seconds in a run with 48 s of load. On cores of which the host kept 40 to 55%, handshakes between peers ran out of their 5 s, and a restart cost 30 s without a quorum.
2. A round's timeouts are at their least in every slice. With two liars, one honest vote that a timeout spoils costs the round. One slice took five rounds, and its batch had no other with entries.
3. A parcel that a close ends counts as a failed try. The repack then waits a quarter of the period for liars who do not answer, in the order's last batch.
4. A door stamps an order with a batch whose time is up, which leaves it one batch and not two.

## Options

The simulator shows the loss without noise: the links of `acme-hour`, a period of 6 s, 200 orders in a minute, seed 1, and syncs of 200 ms. These are the orders lost.

| Change | Two lying | Two dead | Taken |
|---|---|---|---|
| None | 7 | 14 | |
| For 2: the unit of timeouts is at least four times what signatures lately took, up to 2 s | 13 | 6 | Yes |
| For 3: a close is no failed try | 9 | 0 | Yes |
| For 4: no packing once the time is up, but for an order's last stamp | 7 | 14 | Yes |
| Those three | 0 | 0 | Yes |
| Those three, and a last slice, dated back, before a close that would drop seals | 7 | 0 | No |

- That is one seed, so small differences mean little. The simulator finalizes each order as it is made, so only a unit test shows the gain for 4.
- The gain is narrow. With syncs of 250 ms and two lying, 57 were lost with the three changes and without. The last slice made that 8, but it delays each window by a slice.
- Not waiting for a peer that has answered no parcel for 5 s failed `TestARepackWaitsForASlowSixthPasser`. A slow honest peer never answers a parcel that is settled first, so it looks mute.
  That rule was still in the runs with the last slice, in those at 250 ms, and in the next.
- Side by side, each on two of those starved cores, `ci/bare-quorum` lost 2,384 of 2,400 without the changes and 1,899 with them. Of those, 7 and 18 were wrongly rejected. The patch is no cure for the first cause.

## From finalize to certificate

With two dead the p99 was 10 s, and with two lying 16 s. Three waits added up to that, and fc576c25 shortens each.

| Wait | Was | Is |
|---|---|---|
| Until an entry is short | 3 s | Half a tick, if its validators are down |
| A parcel that gains nothing, for a peer that does not answer | 4 s, and 8 s for its repack | 1 s, if those that said "not yet" would make a quorum. The repack may be sealed early, unless a slice has voided a yes of its last seal |
| The repack of a short entry, for such a peer | 5 s | Half a tick, once five that left nothing short have said yes. The door's last entry still waits |

Each has a unit test, and none was timed alone. [The figures of all changes together](seconds-under-load.md#with-two-out) are 3.8 to 4.9 s.

## The requests that were "wrongly rejected"

Those runs kept no record. One of five later starved runs had six such requests. All were ACME orders that had said `processing`, and were then `invalid` because two batches closed before a slice had them.
Their reason was true, and blamed no site: "the order expired before five operators took its request". None of the 1,576 reasons in those runs was false. That the first 7 and 18 were of this kind is an inference.
