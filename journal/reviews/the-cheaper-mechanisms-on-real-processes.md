# The cheaper mechanisms, tried on real processes

A tester who wrote none of it ran 58b80051 and de79b75d on four shared cores, beside a81975a7. **No bug was found.** Each figure is from one run, so a small difference means nothing.

## A dead door's order

[An endorser keeps another door's request in its parcel](../decisions/fewer-copies-of-a-request.md), and copies it to the orders if it lasts.
The door is one of an entry's five validators, signs nothing, and dies for good. One operator could not see the site. The only other passer is down, and never saw the request.
The five that are up lose their power, and then that passer comes back. The certificate is asked of another operator, by the request's ID.

| The passer is back after | `instant` | Power cuts | Mended |
|---|---|---|---|
| No other slice | both | 2 | Yes |
| 75 s of other orders | `false` | 3 | Yes |
| 200 to 230 s, when the parcel had been pruned | both | 4 | Yes |

While the order waited, `wal` began to lose its oldest segments after about three minutes. At the end of those runs it had five to eight, of about 1 MB each. That was at three orders a second, with one lasting ward.

The drill `TestADeadDoorsOrderIsMendedAfterPowerCuts` now shows it. Its two short cases fail with the planted bug `a-yes-lists-no-wards`, and its long one with `a-ward-is-never-copied`.
Its door must not see a close before it dies: when one did, the first entry was complete, though the door was told never to sign.

## Workers

| Trial | Result |
|---|---|
| Real certbot, lego, dehydrated and Caddy through one worker, while the core is killed, restarted or paused for 8 s, or the worker is paused | 48 of 48 got a certificate that verifies. Some had finished before the fault |
| 1,500 good requests over TLS, with twelve kills, pauses, stops and a power cut of workers and cores | 25 lost, and 26 at a81975a7. All fell in the first batch, where both of a door's workers are killed at once. Nothing else was broken. The median wait was 2.4 s, and 3.1 before |
| `ci/worker-faults.toml` | Passed. A first run lost 1 of 900, by `orderNotReady`, while six other clusters started on its cores and the load itself was 2.6 s late. An order lasts 16 s there |
| The two drills of a worker's health, and that of HAProxy | Passed |

## Old data

Four operators of a81975a7, and then of dae14858, served 24 owners for 40 s, and were killed with SIGKILL. This build started on their disks under the same load, and was killed too. One operator then lost its disk.
Every acknowledged order had its certificate at all four. Those of the three that kept their disks, 1,986 and 1,965, were also collected at their doors. Forty accounts answered, four ready orders were finalized, `lantern audit` passed, and nothing was set aside.
An order that was short at the upgrade was mended, from both.

## Honest traffic

Both builds ran at once, on the same cores and seed. The wait is for orders of up to ten names.

| Scenario | Good requests issued: a81975a7, now | Wait, median and longest, s | The longest order, s |
|---|---|---|---|
| `ci/acme-withholders.toml` | 300, 300 of 300 | 2.1 and 11.2; 1.9 and 4.2 | 10.9, 3.9 |
| `ci/acme-slow-validators.toml`, which refuses most by design | 823, 897 of 3,600 | To a receipt: 2.0 and 4.7; 1.8 and 4.2 | 1.9, 2.0 |
| The first, with 16% of 30 or 100 names | 80, 80 of 80 | 4.1 and 7.1; 3.5 and 6.0 | 41, 34 |
| That with no liars, one dead, and one that turns 4 s slow | 80, 80 | 5.7 and 12.1; 4.9 and 11.1 | 45, 43 |
| That with one dead, and a second that dies, where an order lasts five minutes | 80, 80 | 8.1 and 17.1; 6.3 and 12.3 | 44, 39 |
| That with a period of an hour | 80, 80 | 1.8 and 4.5; 1.7 and 3.9 | **31, 140** |

Neither scenario of CI has an order of over ten names, so they say nothing of [the wait for a sixth passer](../decisions/a-sixth-passer-for-long-orders.md).
The last row shows its stated cost: when the sixth dies for good, long orders stand still for two minutes. No owner was lost by that, and short orders were no slower.

## Not tried

Many lasting wards at once, or orders that cannot be written while one waits. A link to a worker that drops packets, beyond the drill of HAProxy. Old data that was written with workers.
