# The 158 scripts that have shown a bug, at a81975a7

**None shows a wrong answer.** All ran on real processes, up to six at a time on five cores of a crowded machine. Later commits were not tried.
150 no longer show their bug. That includes the one in which an ended key works at a door that is cut off: the replaced key got 0 of 4 reads.

| Script | Result | Why |
|---|---|---|
| An order whose key is listed while its entry is short | Shows | It demands `invalid`, and [the decision](../decisions/revocation-ends-no-order.md) is `processing` with the revocation as its `error`, and then `valid`. The certificate is revoked either way, and no final status is taken back |
| Owners are lost with their door | Shows | A known issue: [an order stays at its door](../decisions/order-urls-at-home.md). Its row named only clients in a call, and now names these too |
| Three times the load, at operators' own URLs | Shows: 16 certificates a second, where 99 are sustained | A known issue, on cores that the load and other tests shared |
| Two: an order is caught between its seal and its slice | Stale | A finalize no longer answers on a seal, so they cannot stage their trigger |
| A flipped bit in `accounts.db` | Stale | That file is gone. `TestDamageIsMadeGoodOrNamed` covers its successor |
| A restored door takes a spent nonce | Stale | It demands that a nonce is good once. A copy that allows the repeat found that the old call gets `badNonce`, and that three operators keep the later contacts |
| A finalize that is repeated at a full disk spends a limit | Stale | Each of its 520 calls is now held, so it ran out of time. A copy that sends 180 at once found the limit unspent |

Five of the 150 needed a second run, unchanged, on quieter cores. Four could not stage their trigger in time: a restored live backup, an old folder of requests, a listed key at a door with a damaged list, and an overdue window.
The fifth had said that a mirror lacked an entry for 217 s beside a hung operator. That was its last sample, which took 24 s, and the samples just before had 14 s at most. So its read of the mirror probably timed out. The second run had 10 s at most.

In the script of an orderly restart in a burst, the restarted door lost nobody. The other doors, at twice their rate, failed 451 of 5,553 owners.
