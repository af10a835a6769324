# A close ended orders that five had endorsed

**Found by** `ci/bare-quorum` on two cores, and then by the simulator with slow disks. [Short batches on slow operators](../../decisions/slow-batches.md) has the earlier fixes.

**Cause.** Once a batch's time was up, its leader proposed the close, which voids every seal. A request in its last batch then expired, though it lacked only a slice.

**Fix.** If the close would end such a request, the leader first proposes one more slice, dated a millisecond before the close. It does so for a minute after that time, or a period if that is less.
No rule of voting or of `apply` changes, so earlier releases take the slice.

These are the orders lost of 200, for seeds 1 to 4, at a period of 6 s on the links of `acme-hour`.

| Syncs | Two operators | Before | A last slice for any seal | Only for a request that would end (chosen) |
|---|---|---|---|---|
| 200 ms | lie | 7, 10, 0, 0 | 0, 0, 0, 4 | 0, 10, 0, 0 |
| 250 ms | are dead | 24, 34, 19, 11 | 2, 0, 2, 0 | 0, 0, 2, 0 |
| 250 ms | lie | 47, 31, 62, 46 | 33, 2, 21, 19 | 30, 15, 6, 13 |
| 350 ms | are dead | 121, 143, 136, 103 | 24, 15, 11, 14 | 9, 27, 46, 7 |

With liars at 350 ms, and with either fault at 500 ms, all three lose most orders or fail the simulator's rule of progress. A last slice for any seal would delay nearly every window under load.

**Test.** `TestACloseEndsNoOrderThatIsSealed`.

**Cost.** Such a window comes one slice later. A lying door can arrange that at each close.

**What is left.** When a seal and a slice take most of a period, no batch has time for both: `TestKnownBugOrdersExpireWhenASliceTakesMostOfAPeriod`. Native requests that have had their turn lapse in the same way.
A request cannot outlive its last batch, since revocation looks no further for its entries.
