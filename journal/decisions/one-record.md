# One record for a finalized order

## The problem

A review of `dae14858` found that one door tracked a finalized request in five places, so that nobody could follow an order from top to bottom. At d5f4be68 all five were still there.

| Place | What it had | Lock |
|---|---|---|
| `order.Order.Unsent` | The request, on disk | The orders' machine |
| `acme.submission` | Stage, stamp, noes, signer, a channel, and a way to withdraw | Two of its own, and its map's |
| `acme.backlog` | A time and a count of passers | Its own |
| `operator.ticket` | The request, passers, the latest answer and listeners | Its map's |
| `slicer.ticket` | The request, passers, noes, and how far it was packed | None: the core's loop |

The second and the fourth were one thing. Each had a map by request ID and the latest stage, and each dropped the answers that a reopened core repeats, by a slightly different rule.
A key change withdrew one ticket and made another under the same submission. Each answer passed through three closures, and its noes were copied into a second type.

## The options

Only the chosen one was built.

| Option | For | Against |
|---|---|---|
| The order's machine owns it all, and each stage is a field of `Order` | One struct, from newOrder to the certificate | Each of an order's three answers, and each look by its finalize, would take the lock that clients, peers and the validator already queue for. Native requests, key changes and upgrades would still need the tickets |
| The core owns it, and doors ask its loop | No table at all | The core is thrown away after a failed write, and rejected orders must outlive it. Its loop takes no lock that clients contend for, and would have to answer each poll |
| The ACME server keeps its submissions, and talks to the core itself | No new package | Two owners would give each new life of the core its requests. An upgrade and a client can give the same order, and one's withdrawal would end the other's |
| **One table between the doors and the core, which the ACME server reads** | One map, one lock, one rule for stages, for every kind of request | The server and the operator both need it, so it is a package: `internal/issuance` |

## What there is now

`issuance.Table` owns one `Record` for each request, from a finalize until the core's last word. It has the request, its passers, its signer and the latest answer.
`acme.Server.submit` makes it, `awaitEntry`, polls and `Status` read it, and `follow` is all that the door does when it moves on.

Three things remain beside it. None says how far an order has come, and no answer to a client is read from the last two.

- `Order.Unsent` is the copy on disk. A start makes records from it, and the last answer clears it.
- The backlog counts how many wait for a seal. It does not know which.
- `slicer.ticket` is the core's working state. The core has no locks, and the table gives each of its lives every open request again.

The seven stores are unchanged. Each has another job, and to merge them would change what is synced before a signature.

One corner differs. If an account changes its key and finalizes again while too few of the order's passers are up, the order now leaves the backlog when a later one overtakes it, and not at once.

## What it cost

The gain is in reading, and not in size: the table and its contracts are 13 lines more than what they replaced. A finalize takes the orders' machine twice, where it took it three times.

These are d5f4be68, and the same with the changes on this page and [the nonces' clock](../bugs/acme/a-jumped-clock-spoilt-nonces.md). Each run had 5,000 ACME orders at 250 a second, with seven operators and the lab on four cores of a busy machine.
The old build went first in the first three pairs, and second in the rest. No change was timed by itself.

| | Before | After |
|---|---|---|
| CPU of a certificate at all seven, in ms | 12.42, 12.51, 12.68, 12.98, 12.75, 13.08 | 12.67, 12.57, 12.82, 13.17, 12.24, 12.26 |
| Median wait, in s | 0.90, 1.02, 0.88, 1.02, 0.96, 0.97 | 0.90, 0.87, 0.91, 1.19, 0.87, 0.87 |
| 99th percentile, in s | 1.74, 1.76, 1.61, 1.65, 1.57, 1.76 | 1.72, 1.61, 1.65, 1.90, 1.59, 1.57 |

The first three pairs looked like a loss of 1%. The means of all six are 12.74 and 12.62 ms, and the runs cannot tell a difference of 2%.

## Less code

The aim was to take 2,000 lines out of the ACME server, its runner, the orders' rules and the operator. **It was missed: 106 went.** All of those packages were read for it.

| What went | Lines |
|---|---|
| Shortcuts past `encoding/json` for a native submission (1.2 µs a request, against 7.3), past `mime` and the mux, and one string for an order's names | 50 |
| Four loops that followed a signal, for `pace.When` | 25 |
| Three ways to take the orders' machine once for many, for one queue | 19 |
| The two doors' `blameForLoss` and `blaming`, for one of each in `verdict` | 12 |

The wrong guess was that the two doors' `Ask`, `inquiry` and `checker` are copies. They share names, and the rule for when enough have passed, which `passes` already has once.

| | Native | ACME |
|---|---|---|
| Asks about | A whole request, with its key | One name, before there is a key |
| Tries | Again and again, while the response is up | Once, since the client takes its response down |
| A result is | In memory, and checked again if it is lost | On disk, with a pass that outlives the disk |
| Who may ask | Any door, and they share the check | Only the order's own |
| The door waits for | A quorum, and two seconds | The same quorum for all names, and spares |

One machine for both would branch on the kind of request at each of those rows. It was not built.

| What else stays | Lines | Why |
|---|---|---|
| `jws/p256` | 108 | A check takes 44 µs, against 79. [Earlier](what-ordering-accounts-cost.md) that came to over 2% of an order |
| `jws/plain.go` | 60 | Likewise, by that page. It was not measured again |
| `appendPEM` | 9 | 10 µs and no garbage, against 35 µs and 67 kB. That is under 2%, but it is paid at the door for every certificate |
| `slicedriver.BulkDesk` | 15 | It would change how every desk grants, and the simulator's too |
| The early server, the import of old endings, and the readers of old orders | About 600 | Every release's data must open, and its acknowledged orders must be answered |
| Commit numbers, seeks, surveys and the search for spares | About 1,100 | Each keeps a promise: a status is never taken back, or an order survives two operators' loss |

What would remove thousands is to put registrations in the log, and to upgrade through a named release. Each changes what clients or operators see.
