# The lab: faults on real processes

A drill is worth something only if the code under it is the code that ships, and if its fault really struck. Both
shaped the lab. All figures here are from one shared 32-core machine, often at a load average above 60, so they show
that things work and not how fast.

## Lying without a lying mode

`lantern` must hold no code for lying, yet the liar must be good enough to matter. Two designs were weighed on paper.
A separate implementation of the protocol would have to follow every change, and its bugs would look like a safe system.
A filter around the real operator, holding its keys, stays current by construction. The filter was built. It does no
I/O, so the simulator uses it too.

A filter on messages alone was not enough:

- An operator's signature on a window also goes into its hash-chained lane, from which it cannot be cut out. So `never-sign` wraps the key, and signs another window.
- The heartbeat repeats reports, votes and tips, and would undo every lie within a moment. What it encloses goes through the same filter.
- Forgeries go in a last record, added when the operator reports. The real operator writes no more in that lane, so they need no fork.

`stall` at first delayed the liar's report too. Two stallers then cost nothing (worst publication 0.19 s), because the
last cut's reporters lead first, and a late reporter is not among them. With prompt reports they lead, and the worst was
2.0 s. Since then a scenario can demand, with `must_lead`, that its liar had a turn.

On two cores the flooder never got to stall. The first guesses, a late report to the lab and a spent fetch budget, did not
cure it. A profile did: it spent all its CPU checking the signatures of the records that its own flood had asked for. The
filter now discards those. Honest peers do serve that flood, up to 8,192 records in each round of gossip.

## Striking at a step

A fault "just after the signature has left" cannot be timed from outside: on loopback the whole close takes about 30 ms.
The operator therefore stands still at the step until the fault has struck. The steps are read from what it sends, signs
and publishes, so the product has no named breakpoints. A slow operator can learn the decision before it votes, so one
that skips a step stops at the next, and the record says where.

An operator with hooks also tells the lab each window that it is about to sign. That is how `crash-all` knows that the
head after a power cut is the one from before, although no signature on it had left.

## Several machines

Every machine derives the keys, the policy, the sites and the plan from the scenario and a start time. A controller that
sent orders would be one more thing to lose in a partition, and would need state to resume after a power failure. Here
recovery is the same command again. The cost is that a step on one machine cannot trigger a partition on the others.

## What the drills found

Eleven of the first twelve passed at once. `traitor` did not: 10 of 1,800 good requests were rejected for want of
verdicts, and two honest operators published up to 8.4 s after the close.

The cause was `withhold`. An operator fetched missing data from the first peer that had named it, on every second try,
with waits that doubled to 4 s. A liar that names its own data first was thus asked again and again, and the one honest
peer that had it was asked only by chance. Now every peer that names a thing is a source, and the one that last failed
to deliver is asked last.

| `scenarios/ci/traitor.toml`, one run each | Good requests rejected | Deferred | Worst publication |
|---|---|---|---|
| Before | 10 | 272 | 5.4 s |
| After | 0 | 7 | 1.2 s |

Each lie was then told alone by two operators, for seven batches of 300 at a period of 4 s. No run had a violation.
The dearest were `flood` (worst publication 5.2 s), `stall` (2.0 s) and `withhold` (1.6 s).

Forty-five scenarios were also drawn at random: up to two liars with other lies in each batch, lost disks, and crashes,
pauses and partitions of up to three more operators, at 150 requests a batch. None broke a promise or failed a good
request. Five failed as incomplete: two showed that a step could not trigger a partition, one that the lies of a run's
last moments went unreported, and two declared lies that could not be told. The first two faults were the lab's, and are fixed.

### Sustained overload

`slow-validators.toml` offers over twice what the operators can validate, for six periods. Acknowledged requests were
rejected for want of verdicts. Offers that peers had refused piled up at the front doors and were held a batch later.
Their checks had begun as spare work and never entered the backlog, so operators went on holding.

| Version | Good requests rejected, of 3,600, in each run |
|---|---|
| As found | 17, 20 |
| Such checks join the backlog when they become urgent | 0, 2, 0, 2, 4 |
| The same, and they wait behind the rest of their batch (dropped) | 8 |
| They join the backlog, and a front door counts its stalled offers as backlog (kept) | 0, 0, 0, 0, 0 |
| That, with a planted fault: earlier batches do not go first | 114 |

### What a flood costs

Two operators flooding for one period of 90 s, beside only 500 real requests, took each operator to 1.5 GiB. They sent
about 7 million verdicts on requests that do not exist and 460,000 junk requests, and each ID takes a slot in the pool.
The cap stops a lane at 9 million verdicts, but two liars have six lanes open, so by extrapolation they can cost about
9 GiB, and more with forks that their reports name. This is not fixed. A verdict that named a parcel and a place in it,
and not an ID, could not be about nothing.

### The headline's shape

The three headline scenarios were run at 500 requests a batch, with all times but the network's cut fifteenfold. Their
worst publications in 15 batches were 0.51 s, 1.73 s with the lying leader, and 0.91 s with the leader killed. That is the
cost of the protocol's round trips alone.

## Full-size drills on separate machines

Seven 4-core machines, 90 to 300 ms apart, 250,000 good requests a batch, at 2ae6b12. In every run, no good request was refused,
rejected or left unusable, and the lab found no violation. The independent checker passed a record of one request in 200 from the first four.

| Scenario | Issued | Deferred | Worst publication | Worst until usable |
|---|---|---|---|---|
| `traitor` | 1,500,000 | 6,491 | 4.1 s | 94 s |
| `power-cuts` | 1,000,000 | 5,190 | 7.1 s | 13 s |
| `quorum-lost` | 1,500,000 | 409,337 | 82 s, the outage | 82 s |
| `one-down-one-slow` | 750,000 | 3,228 | 0.66 s | 0.79 s |
| `rolling-restart` | 750,000 | 1,448 | 0.75 s | 2.5 s |
| The load of `power-cuts`, with real power loss of one, two and all seven machines, and one empty disk | 1,000,000 | 2,510 | 0.74 s | 48 s |

The real power losses were timed from outside, and came within a second or two after a close. Only the lab's own, which then dropped only
unsynced writes to the write-ahead log ([disk-faults.md](disk-faults.md)), strike between a decision and its signature.

The same again, with [new rules for admission](overload.md) and [shorter timeouts](../superseded/timeouts.md), and with `traitor` one batch longer. The
result was as clean, and the checker passed the records of the first four. `power-cuts` and `quorum-lost` ran at a27e8a3, and the rest at 0473474.

| Scenario | Issued | Deferred | Worst publication | Worst until usable |
|---|---|---|---|---|
| `traitor` | 1,750,000 | 3,096 | 3.9 s | 94 s |
| `power-cuts` | 1,000,000 | 1,295 | 5.0 s | 13 s |
| `quorum-lost` | 1,500,000 | 418,431 | 81 s, the outage | 82 s |
| `one-down-one-slow` | 750,000 | 2,232 | 0.65 s | 0.70 s |
| `rolling-restart` | 750,000 | 886 | 0.82 s | 4.0 s |
| `late-restarts`, with real power loss of one, two and all seven machines, 13 s or more after a close | 2,000,000 | 2,687 | 0.63 s | 0.69 s |

The first run of `headline-killed-leader` there took 71 s over its first batch. The lab was at fault: each machine's supervisor killed
its own operator when that proposed, so one event killed all seven leaders in turn. The batch still came out, in round 7.
