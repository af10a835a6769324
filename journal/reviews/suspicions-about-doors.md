# Suspicions about ACME and the doors, followed up

| Suspicion | What came of it |
|---|---|
| A revocation by authorizations is lost when one of five passers stops | [Fixed earlier](../bugs/acme/acme-revocation-dropped.md): it gets 503, and not 200 |
| A paused door fails its challenges | [Fixed earlier](../bugs/acme/paused-door-fails-challenges.md) |
| One owner holds all connections for DNS over TCP | [Fixed earlier](../bugs/validation/one-owner-holds-dns-over-tcp.md) |
| A false `Location` closes an account | [True, and open](../bugs/acme/lying-door-closes-accounts.md) |
| A lying door's name is printed unescaped | [True, and fixed](../bugs/operating/observations-print-a-liars-name.md) |
| Large accounts spend a door's budget | Calculated, and not staged. With the shipped limits, 500 addresses spend the first half. The rest costs 25 times as much, and takes 6,000 more over an hour, or 12,000 at once |
| A TLS door with 32 MiB cuts a burst of 2,500 after a close | The client was too slow. One Python thread, which took 8 s over a burst, had three quarters cut. A client that was never silent for over 0.34 s had none of 12,500 cut, in five bursts |

## `worker-faults`

It had lost 385 of 134,400 good requests, and nobody knew how many to the workers. These runs are at a scale of 0.002, on three cores, with seed 1, once each. Full size was not run.

| Faults | `lifetime` | Good | Expired at a challenge | Short of a signature |
|---|---|---|---|---|
| All | 3 | 5,376 | 20 | 9 |
| None | 3 | 5,376 | 14 | 0 |
| Only the workers' | 8 | 4,032 | 0 | 0 |

With no fault, the orders that expire have 89 names on average. An order has 60 to 120 s there, so the time that a fault costs can end a few more.
The nine had [no passer to spare](../decisions/acme-spare.md), by the one that was sampled: its site lied to two operators, and the scenario kills a third for good.
