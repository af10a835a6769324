# The last figures of the core before slices

This is the page on performance as it stood at 0be99203. "This code" is that core.

"The release" is e9294e5. The [method](#method), at the end, names the commit behind each figure, and the
[glossary](../../docs/reference/glossary.md) has the words. A good request can fare badly in four ways:

| | Means |
|---|---|
| Rejected | It had a receipt or a challenge, and was told no. |
| Refused | It was still without a receipt when its owner gave up, or its stock client exited. |
| Abandoned | It had a receipt, but its client exited before it had the certificate, or was still waiting at the end. |
| Put off | It was told to come back at least once, before its turn. It is not lost. |

## The real job

`acme-hour` has 250,000 good requests for one close and as many bad ones, nine in ten from stock ACME clients. The period is 20 minutes.
Operators have four cores and no workers. One is slow, and one dies. *Published* runs from the scheduled close until a client can fetch the signed window and all entries.

| | This code | The release | Target |
|---|---|---|---|
| Published | **0.94 s** | 1.29 s | 1 s |
| Good requests lost | **5,301** | 61,152 | none: missed |
| Of those: rejected; refused; abandoned | 0; 3,610; 1,691 | 9; 3,224; 57,919 | |
| ACME orders that became invalid; false reasons | 14; 0 | 155; 7 | none |
| Certificates usable within 3 s of publication | 100% | 94.3% | |
| The last owner has its certificate, after the close | 92 s | | 2 minutes |
| Time to a receipt: median; p99 | 23 s; 129 s | 3.4 s; 31 s | |
| Real certbot, lego, dehydrated and Caddy, ordering in the burst | all four, at 637e7ea | only Caddy | all four |
| Peak memory: the busiest operator; the next | 1,396 MiB; 1,268 MiB | 1,790 MiB | 1 GiB: missed |

The losses that were sampled are all at the busiest door, which has 30% of the owners. Nearly all of those refused could not register an account, mostly in the opening burst.
Of those abandoned, 1,301 exited at a poll or download that got no answer, and 390 were still waiting when the run ended, four minutes after the close.

At 545b1e0, on one 32-core machine that other work kept busy, with three cores for each operator, no delay on the links and seed 3, one run published in 0.55 s.
No good owner was refused, cut off or rejected, and no reason was false. At the end 318 were still waiting, with 23 names each on average, and 205 of them had receipts for the next batch. The peak memory was 1,342 MiB.

**With one operator down and another slow, a challenge takes as long as the slow one.** The door waits for a sixth pass,
so that the order survives one more failure. A client that takes many names one by one can then miss the close.

## Faults and overload

| On separate machines, one run each | Good requests | Lost | Published |
|---|---|---|---|
| `traitor` at 0.5, with two real power cuts | 875,000 | 0 | 2.1 s |
| `quorum-lost` at 0.5, with three | 750,000 | 0 | 81 s, in an outage |
| `revoke` at 0.25, with 840,000 of 8.4 million revoked in one batch | 300,000 | 0 | 0.75 s |
| `worker-faults` at 0.05 | 134,400 | 385 | |
| `hard-day`, three batches, on eight cores and no workers | 750,000 | 437,366 | 1.75 s |

`worker-faults` also kills an operator for good, and its longest orders expire at its period of 60 s. At 0.002, with a `lifetime` of 8 and only the workers' faults, it lost none of 4,032.

`hard-day` at full size is thirty times the real rate, and far more than such operators can do. Its owners' machines were overloaded too.

| On one machine, with six cores for all processes; at b883c61a | Good requests | Lost | Published | Time to a receipt: median; p99 |
|---|---|---|---|---|
| `revoke` at 0.05 | 60,000 | 0 | 0.81 s | 1.1 s; 1.8 s |
| `replace-operator` at 0.05 | 100,000 | 0 | 1.3 s | 1.2 s; 3.0 s |
| `quorum-lost` at 0.05 | 75,000 | 0 | 81 s, in an outage | 17 s; 144 s |

These times include the wait for five yeses, which the other tables' native receipts lack. With two cores each, all three [missed their bounds](../reviews/the-last-check.md).

## Rate

`acme-reissue` has a period of 60 s, and a fifth of its orders are bad. Each operator has four workers. The busiest door's machines have eight cores, and the others' four to eight.

| Offered 3,600 good orders a second, for five minutes | | Target |
|---|---|---|
| Issued a second, in the five batches | **3,290 to 3,530** | 11,200: missed |
| Published | 0.67 s | 1.5 s |
| Of 1,080,000 good requests: rejected; refused; abandoned | 63; 10,739; 5,368 | none: missed |
| False reasons | 0 | none |
| The core's peak memory | 2,585 MiB | 3 GiB |

Most of those refused were orders that expired, as one does at this period if its client takes many names one by one. The busiest door's disk of 8 GiB filled in the fifth minute, and the
owners' machines held calls up, so the run does not show what the operators alone would lose.

Natively, commit 8163ed6 held 11,200 a second for four minutes with four workers of eight cores, and refused 142 of 2,688,000 (`mass-reissue`; the target is 25,000). That has not been measured since.

## Beside the release, on one machine

Three runs of each, in turn. The first two scenarios offer more than the operators can do, and end 25 or 30 s after the last close.

| | This code | The release |
|---|---|---|
| `hard-day` at 0.25, on two cores and 5,000 files: issued, of 62,500 good requests | **47,584, 46,935, 48,124** | 21,591, 27,775, 28,506 |
| Rejected; refused | none; 2,378 to 2,930 | 1 or 2; 27,283 to 35,711 |
| In the first batch that closes 30 s after their first attempt (the target is 99.9%) | 74 to 76% | 33 to 44% |
| Published | **0.25, 0.19, 0.17 s** | 0.19, 0.77, 0.33 s |
| Median time to a receipt; peak memory | 23 s; 832 MiB | 5 to 10 s; 1,514 MiB |
| `flood` at 0.3, on one core and 8,000 files: issued in the flooded batch, of 3,000 | **2,891, 2,852, 2,122** | One run ran out of files, and two did not end |
| A returning owner's wait: median; p99 (the target is 10 s) | 2.8, 2.7, 6.9 s; 18 s, 14 s, never | |
| `clean-http`: issued per CPU-second of the busiest operator | 2,342, 2,430, 2,375 | 2,270, 2,486, 2,608 |
| Its receipts' p99; peak memory | 0.17 to 0.38 s; 408 MiB | 0.08 to 0.09 s; 372 MiB |
| `clean-acme`: issued per CPU-second (the target is 1.3 times the release) | 987, 1,014, 989 | 941, 976, 1,026 |
| Its median time to a receipt | 0.75 s | 0.58 to 0.62 s |

## The machine to buy

| For each operator | A second | Core | Workers |
|---|---|---|---|
| 250,000 entries an hour | 70 | 4 cores, 4 GiB | none; but a door with a third of the owners needs more cores, or a worker |
| 40 million sites in a day, through either door | 460 | 8 cores, 8 GiB | one, of 8 cores and 2 GiB |
| 40 million in an hour, natively | 11,200 | 8 cores, 8 GiB | four such |
| 40 million through ACME, which takes over three hours | 3,400 | 8 cores, 8 GiB | four such |

These follow from the rates above, which were held for minutes and with batches of at most 672,000. Longer periods mean larger batches and more waiting clients, and so more
memory. Add a resolver beside each machine that checks sites. A mirror needs one core and 256 MiB.

[Operator](../../docs/operators/operator.md#files) and [mirror](../../docs/operators/mirror.md) have the disks. Allow 8 GiB if two operators may flood the others at once: see the
[threat model](../../docs/design/threat-model.md). Operators are each other's redundancy, so none needs a standby, and two processes with one key would contradict each other.

Two liars that fill their lanes for six batches at the default `capacity` take one node to a peak of 7,971 MiB, of which 3,026 MiB stay live between closes. That is with no other load, on three shared
cores of an AMD EPYC: `GOMEMLIMIT=7GiB go test ./internal/operator/driver -run '^$' -bench Flood/of_256 -benchtime 1x -timeout 0`. With parcels of one request, it passed 9 GiB in the second batch.

## Method

```sh
go build -o bin/ ./cmd/...
bin/lantern-lab run scenarios/NAME.toml --report report.json
bin/lantern-lab compare scenarios/NAME.toml old/bin bin
```

| Figures | Commit | The product has since changed in |
|---|---|---|
| The real job | 4ca31cb | Much: the listener, the questions between operators, and fetching. An ACME owner takes three rounds for its account, and every receipt waits for five yeses. It has not been measured since |
| Faults and overload, and the runs in turn | 637e7ea | The same |
| Rate | 2931cfd | Much: an order now takes less disk and CPU at a core. It has not been measured on separate machines since |

Separate machines use [`lantern-lab node`](../../internal/lab/README.md#several-machines) on virtual machines that have the round trips of `hard-day.toml`, 90 to 300 ms.
A process may open 20,000 files. Each machine that checks also plays its sites and resolver, which costs it much CPU, and the owners are on others.
The release's `acme-hour` had the same requests on other machines, whose speeds differ. "Slow" is half the CPU, and 20 s added to each validation.

The runs in turn are from an otherwise idle 32-core AMD EPYC machine, and the verifier's from an 8-core one.
The journal has the seeds and settings: [of the rate](measuring-the-entrance.md), [of the faults](../reviews/promises-checked.md#the-last-check) and [of the rest](../decisions/a-door-on-a-full-machine.md#the-runs).
