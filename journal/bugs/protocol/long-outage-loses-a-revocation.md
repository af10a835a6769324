# After an outage of over 8 hours, a revocation that got 200 was rejected

**Gone.** The code that had this fault was deleted in [the switch to slices](../../decisions/the-switch.md), and its test with it. The rest is as it was written then.

**Found by** an independent test of the core, on real processes whose clocks it moved on.

**How it showed.** Six operators passed an ACME revocation and an order. The quorum was lost for ten hours, and the first five to return had only four of the six among them.
Both requests were rejected. The certificate stayed valid, and its client could not learn that.

**Cause.** A yes counts for 8 hours, and only its author can renew it. The tally ages revocations too, though they have no CAA check.

**Fix** (`node/adopt.go`). Just before its report, an operator says yes to a revocation that five have passed at any time, if under five of those yeses still count. At least three of the five are honest,
as with any revocation. To age no revocation in the tally would be simpler, and would need no yes from a liar. But operators on different releases would then compute different windows.

**Cost.** Such an outcome names an operator that relied on the others' checks. The simulator's audit allows that only for a revocation that a quorum has signed a yes to, with one of those over 7 hours old. At first it counted every liar as a yes, which a review found too loose. It needs the returning operators to be upgraded, and honest.

**Test.** `TestARevocationThatFivePassedOutlivesALongOutage`. The script that showed it now ends with the certificate revoked.

## Certificates: left open then

The order is still rejected. Its entry needs five operators that have each checked the site, and CAA within 8 hours.
The fifth that is up has no pass, and a stock client has taken its responses down. Each way out breaks another promise:

| Option | What it breaks |
|---|---|
| Adopt the yes, as for a revocation | Five operators validate each certificate independently |
| Count the old yeses | The 8 hours for CAA |
| Hold the batch until a passer returns | A batch within ten minutes of a quorum |
| Carry the request further | An outcome within two batches, and the released tally |

## Two gaps in that fix

**Found by** an independent test of it, on real processes. Each still lost a revocation after its receipt.

| How it showed | Cause | Fix |
|---|---|---|
| Two that had not passed it reported just before the outage | Only a report adopted | The review of dates after an outage adopts too |
| One passer's lane had forked, and two operators followed the other branch | They counted four yeses | A signed yes counts in any fork, as in the tally |

Each is a case of the same test, and both scripts now end with the certificate revoked. **Cost.** None in a usual batch.

With forks counted, an operator at first adopted a revocation that had no old yes, if another request had one. The simulator found that at `--revoke` seed 7002087. The revocation itself must now have one.

**Not shown to be safe.** Those that return do not wait for the adopted yes of one that has reported already. It came in time in all six runs.
