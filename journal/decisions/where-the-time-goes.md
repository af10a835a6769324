# Where the time goes

## The question for more machines

**With doors that are evenly loaded, at what rate do operators of 16 cores give way, what gives way first, and where does an order's time go until then?**
One machine of 32 cores is full at about 700 a second, so it cannot say. The last run at 3,100 had 44% of the small owners at one door, and too few machines for the owners.

The least that answers it is two machines of eight cores for each operator, since eight is the most to be had, and ten for the owners: six were late at 3,100, and this goes beyond. That is 192 cores, for about 20 minutes.

## The answer, for 7b0da848

**It holds 1,550 a second, and gives way below 2,300.** Offered 2,300 it issued 965 a second, and offered 3,100 it issued 734. A run at 4,650 was therefore dropped. These are all the runs, one each. They took 54 core-hours.

Each operator had its core and one worker on one virtual AMD EPYC machine, and two workers on another. Its sites and the network's tunnels ran there too. The load was that of `reissue.toml` with no outage, seven equal doors, seven providers, and a close in the middle.
The programs were 7b0da848 with the commit that added [the script](../../scenarios/measure.py), which also samples waits for locks.

**The hosts were busy.** They took up to 4.1 of a machine's 8 cores, and a P-256 check took 62 to 112 µs by machine. So an operator had 10 to 11 cores for itself, and its core's machine sometimes under 3. Quiet machines would probably give way later.

| | 1,550 a second | 2,300 | 3,100 |
|---|---|---|---|
| **The job:** good owners, over how long | 279,000 in 180 s | 345,000 in 150 s | 558,000 in 180 s |
| Served, by 45 s after that | 278,922. The other 78 had 86 names on average, and were still at them | 222,111 | 182,727 |
| A second, once under way | 1,548 | 965 | 734 |
| The least time that the operators' CPU could need | 11 s | 14 s | 23 s |
| CPU of an operator for a certificate; the limit is 0.65 ms | 3.9 ms | 7.7 ms | 12 ms |
| **A small account's order,** in seconds: median; p90; p99 | | | |
| newAccount; the limit is 0.2 | 0.74; 1.05; 1.38 | 1.03; 2.3; 7.1 | 1.08; 2.5; 6.3 |
| newOrder | 0.10; 0.28; 0.70 | 0.38; 2.1; 10 | 0.58; 2.8; 61 |
| Challenges; the limit is 0.4 | 2.19; 4.17; 11.3 | 49; 91; 144 | 91; 146; 167 |
| Finalize; the limit is 1.1 | 2.19; 2.83; 3.63 | 6.6; 12; 26 | 7.3; 18; 56 |
| Download | 0.05; 0.18; 0.51 | 0.24; 0.71; 2.6 | 0.32; 1.6; 5.4 |
| All of it; the limit is 1.7 | 5.30; 7.50; 14.5 | 61; never; never | never |
| A provider's, all of it | 4.84; 6.59; 9.53 | 109; never; never | never |
| **From a slice's date** until the fourth; sixth; last operator served it. The limit is 0.4 | | | |
| The median slice | 0.48; 0.51; 0.53 | 0.61; 0.68; 0.79 | 0.63; 0.67; 0.74 |
| p99 | 0.62; 0.65; 0.75 | 1.22; 1.36; 2.52 | 1.17; 1.22; 1.56 |
| The close | 0.77; 0.79; 0.82 | 0.52; 0.58; 0.78 | 0.57; 0.78; 0.90 |
| **An average operator's 16 cores** | | | |
| Computing | 4.9 | 6.4 | 7.6 |
| Sending and receiving, in system calls | 0.9 | 0.9 | 1.0 |
| The disk: in system calls; idle for it | 0.23; 0.06 | 0.16; 0.04 | 0.15; 0.03 |
| Not the product: sites; tunnels and the rest of the kernel | 1.7; 1.2 | 1.4; 1.4 | 1.0; 2.0 |
| Waiting for the host's CPU | 2.6 | 3.1 | 2.2 |
| Idle, waiting for clients, sites and peers | 4.4 | 2.5 | 1.9 |
| Sent; written, in MB a second | 31; 67 | 34; 49 | 42; 47 |
| A core's memory, at most | 1,914 MiB | 2,290 | 2,302 |
| The owners' 80 cores: busy; idle. The lab's longest delay | 19; 42. 0.5 s | 32; 32. 0.6 s | 44; 18. 1.5 s |

Of seven operators, half is the fourth, and 90% falls between the sixth and the last. The shares are from 30 s into the load until its end. Machines' counters give the totals, and CPU profiles split the product's part.
The phases count only orders of up to ten names. An order that the end of the run cut off counts with the time that it had had. Slices were timed to 20 ms, by clocks that agree to some tens.

**How the limits were counted.** They are estimates.

- CPU is the sum of microbenchmarks of what the rules require: 450 µs at every operator, and a seventh of 1,375 more at the door. Sixteen cores could then issue 24,800 a second. The load is offered at a fixed rate, so no run could end sooner than it did.
- A quorum takes the round trip to the fourth nearest peer, which is 0.19 s at the median operator. An account needs one. A challenge needs one, a look-up of 0.02 s and a visit of 0.15 s.
- A slice needs four one-way trips. A finalize needs a quorum, half a tick and a slice.

So at 1,550 the CPU is six times its limit, and the wait three times. Slices and closes are within twice theirs, and have almost no tail. The wait is mostly waiting: for the grace that the last two operators get, for steps and packings, and for clients that poll once a second. That split was not measured.

| The CPU, in % | A core at 1,550 | At 3,100 | A worker at 1,550 | At 3,100 |
|---|---|---|---|---|
| Stores, with their system calls | 30 | 26 | | |
| Orders and ACME | 15 | 22 | | |
| Checks of sites and DNS | 11 | 7 | 13 | 6 |
| Slices | 10 | 8 | | |
| Sockets' system calls | 7 | 4 | 19 | 14 |
| HTTP, and the links to workers | 12 | 12 | 14 | 13 |
| Tests of RSA keys | 2 | 1 | 17 | 5 |
| Signatures | 3 | 3 | 14 | 9 |
| TLS handshakes | | | 13 | **38** |
| The collector; the scheduler | 5; 4 | 13; 3 | 6; 5 | 12; 2 |

## Why the last were last

- **Slices at 1,550: distance.** Operator 6 was last for 113 of 148. Its fourth nearest peer is 280 ms away, the farthest of all.
- **Slices at 2,300: a slower machine.** Operator 7 was last for 70 of 112, and its host took half of its core's machine.
- **Orders at 1,550: more work.** Slow sites, and clients that take many names one by one.
- **Orders beyond that: waiting for others.** This is the chain, from the metrics and the profiles of waits:

1. An endorser took one order at a time, and took the orders' lock twice for each. On a full machine each taking costs a trip through the run queue. In 20 s at 2,300, the seven tasks of a healthy operator together waited under 1 s for that lock, and those of operators 3 and 7 waited 70 and 87 s.
2. A seal needs five. Operators 1 and 7 soon gave no verdict in time. Doors with idle cores then finalized nothing for 10 to 20 s at a time. That a third endorser had fallen behind just then is inferred.
3. Slow seals count as lag, which shuts the line. Doors then let in one order a second, for over a minute, while checks stood nearly idle.
4. They still took every new order, until 30,000 to 40,000 waited at each. The polls of those, and their handshakes, took the CPU, so the endorsers stayed slow.

At 3,100 the waits for locks in a core were 41% Pebble's block cache, for polled orders that had left the orders' cache, 19% that cache's own lock, and 11% the accounts' cache. In a worker, nearly half were the listener's budget.

**Wrong guesses.** We expected the collector, bbolt, a slice's size or the orders' step to give way first. None did: the largest slice had 4,134 entries. The first reading of the shut line blamed the rule for room, but exactly one order a second is the probe that lag allows.
[What was then changed](lifting-the-ceilings.md) is a file of its own.

## Again, for c8a1e0e5

That has the door's forecast, the first cuts in cost, and [the lifted ceilings](lifting-the-ceilings.md). **It issues about 2,000 a second, and no longer falls far below that. It misses 3,100.**
These were other machines. Three whose hosts took over half of their CPU had been replaced after [two runs](lifting-the-ceilings.md#the-answer), which flatters the comparison. Each ran once, for 150 s.

| | 2,300 a second, at the operators' own URLs | 3,100, through the consortium's name |
|---|---|---|
| Served, by 45 s after the load | 314,037 of 345,000 | 342,892 of 465,000 |
| A second, once under way; 7b0da848's | 2,064; 965 | 1,759; 734, at own URLs |
| The least time that the CPU could need | 14 s | 19 s |
| CPU of an operator for a certificate | 3.2 ms | 4.2 ms |
| **A small account's order:** median; p90; p99 | | |
| The directory | | 0.15; 7.5; 36 |
| newAccount | 0.78; 1.9; 61 | 0.86; 14; 26 |
| newOrder | 0.14; 0.53; 61 | 4.0; 17; 32 |
| Challenges | 3.0; 5.5; 17 | 3.4; 5.7; 16 |
| Finalize | 2.4; 3.2; 4.5 | 2.8; 3.7; 5.1 |
| Download | 0.09; 0.24; 0.55 | 0.14; 0.42; 1.1 |
| All of it | 6.9; 33; never | 18; 38; never |
| A provider's, all of it | 6.7; never; never | never |
| **Fourth; sixth; last operator:** the median slice | 0.59; 0.62; 0.74 | 0.59; 0.62; 0.69 |
| p99 | 0.93; 0.94; 1.41 | 1.12; 1.15; 1.73 |
| The close | 0.49; 0.55; 0.69 | 0.46; 0.51; 0.63 |
| **Of 16 cores:** computing; sending; disk | 5.5; 1.0; 0.2 | 6.3; 1.0; 0.2 |
| Sites; tunnels and the kernel | 1.7; 1.5 | 1.5; 1.9 |
| Waiting for the host; idle | 1.9; 4.3 | 1.7; 3.4 |
| Sent; written, in MB a second | 41; 53 | 43; 48 |
| A core's memory, at most | 2,475 MiB | 2,491 |
| The lab's longest delay | 1.0 s | 2.2 s, so it shares the blame |

Owners now wait before their orders exist, and an order that is taken stays quick. Operator 7 was last for 80 of 118 slices and 58 of 117, and its host took 3.4 and 2.5 cores of its core's machine.
At 2,300 the two other doors that were looked at refused no order, and operator 7's machines sent half as much as theirs. The second run ended with 1,338 finalized orders unsettled. Their examples are downloads that timed out, probably at the run's end.

**What stands in the way.**

- **The core's machine.** It also has a worker and sites, and had 0.7 to 2.3 of 8 cores idle. Stores are over a quarter of a core's CPU.
- **Doors refuse with a fifth of the cores idle.** A door takes more than it has finished only while its timers are under 3 ms late. Eight busy threads lost almost nothing to these hosts, so what they take seems to be delay in waking. Both links are guesses.
- **Waiting costs handshakes.** They were 15% of the workers' CPU at 2,300, and 32% at 3,100.
- **Endorsers now wait for workers:** 44% of their time for tests of keys and for proofs, in the run of d1b47349. A slow worker so slows its operator's seals.

No run had an outage or lasted 20 minutes, and 6,400 a second was not tried.

## How to repeat it

Run this on every machine, with `tcp_tw_reuse` set and the ports from 17,000 to 65,000. Gather the `out` folders in one, and the second command prints the figures.

```sh
scenarios/measure.py play --bin bin --out out/$host --data /var/tmp/run --here $host --start $start --rate 1550 --length 180 \
  --cores $seven --beside $seven_more --load $ten
scenarios/measure.py table out
```

## The question for more machines, after the cuts in cost

**Through the consortium's name, do operators of 16 cores now hold 3,100 a second with two out, and how near do operators of 32 come to 6,400? What gives way first?**
One machine of 32 cores still carries only a fraction of that. The least that answers the first is two machines of eight cores for each operator, and eight for the owners, who now cost less. Short runs come first, while the bottleneck can still be mended.
The second needs twice as many, for a few minutes.

## The short runs

Each ran once, through the name, with the mix of `reissue.toml` and a close in the middle. The code was main as the cuts in cost landed, so no row shows one change by itself. An operator had two machines of eight cores, but for the run at 6,400.

| | Offered; for how long | Issued a second | What differed from the run before | What we saw |
|---|---|---|---|---|
| 1 | 3,100; 120 s | None | | The lab's sites crashed on half of the machines. A start before this one was given up, since the owners' machines began late |
| 2 | 3,100; 120 s | 1,536 | That was mended | Hosts took 3 to 5 cores from three cores' machines. Reading accounts was 14% of a core |
| 3 | 3,100; 100 s | 2,108 | Operators' machines were kept awake, and the worst were given to the owners or left out | Handshakes were 37% of the workers |
| 4 | 3,100; 100 s | 2,435 | A client's connection stays with its worker. A larger cache of accounts. One more machine swapped | Handshakes 31%: 6.5 connections for an order, where we expected under 3 |
| 5 | 3,100; 100 s | **2,940** | Running clients drop a connection after 3 s idle. Four workers, not three | 2.9 connections, and 17%. No small account was refused. The busiest operator over the least busy: 1.14 |
| 6 | 2,600; 220 s, two out for 100 | 2,034 while out | | The owners' machines lost up to 5 cores, and the lab was 2.9 s late. Both caught up in 19 s |
| 7 | 6,400; 100 s, on 32 cores | 4,054 | Six workers on three machines, and the core alone on a fourth | 5,700 for the 8 s before the close, and then no entry for 4 s |
| 8 | 2,300; 180 s, two out for 90 | 2,275 while out | The owners' machines were kept awake too | No door that was up refused anyone. Both caught up in 15 s |
| 9 | 2,000; the same | 1,989 while out | | The same |

**Most of the gain from run 2 to run 5 is the lab's and the machines', and not the product's.** The first tables of this file had the same three faults, so they understate that code too.

- **Keeping a machine awake.** Eight busy threads lost almost nothing to their hosts, while a half idle machine lost up to five cores. So what a host takes is mostly delay in waking a core that has halted.
  A loop of the lowest priority on each core, as Linux's `idle=poll` would do, cut that to about half a core on most machines. One or two in a run still lose 2 to 5.
- **The lab's balancer drew a worker for each call,** so a client shook hands with all three. HAProxy has it shake hands once. The cost benchmark has one worker, and is not affected.
- **A door takes every connection of the lab for a proxy's,** since the owners' addresses come in a header. It keeps such a connection open only in a reserved place, and a worker has about 2,200.
  Idle Caddys held them for two minutes, so all others connected again for each call. A direct client needs no place, and a real proxy has few connections. `load.idle_for` makes up for that, and `measure.py` sets it.

**Wrong guesses.** We took the handshakes for those of clients who were being refused, and so for an effect of overload. They were its cause. We expected a lock or a goroutine to bind, and none did.

## The long runs, for 3334669e

**With 16 cores an operator holds 2,300 a second with two out. It issues 3,100 while all seven are up, and 2,437 with two out, so that target is missed.**
[The cause of that fall](the-rate-with-two-out.md) was found later. Each ran once, through the name, for 20 minutes. For the five around the close, operator 3 was cut off and operator 1 had no power. An operator had its core and one worker on one machine, and three workers on another.
All machines were new, were kept awake, and had their parts by number. None was replaced. Nothing between the two rates ran with this code.

| | 2,300 a second | 3,100 a second | Target |
|---|---|---|---|
| Issued a second: before the outage | 2,300 | 3,100 | |
| While two were out | 2,311 | **2,437** | the rate |
| Afterwards | 2,300 | 2,835 to 3,000, with a backlog | |
| Good owners with no certificate, by four minutes after the load | 4,396 of 2,760,000 | 6,278 of 3,720,000 | |
| First runs lost with a door | 6,549 | 5,599 | |
| First runs lost otherwise | **23** | **2,514** | none |
| Small accounts that got 503 at a door that was up | 0 | 2,132 | 0 |
| The two catch up | 29 and 35 s | 38 and 46 s | 120 s |
| A core's memory, by quarters of the run, at most | 1,851; 2,836; 3,066; 2,535 MiB | 2,412; 2,822; 3,169; 3,167 | flat |
| **A small account's order,** in seconds: median; p90; p99 | | | |
| newOrder | 0.09; 0.16; 0.38 | 0.20; 3.0; 12 | |
| Challenges | 1.3; 2.5; 22 | 3.2; 13; 54 | |
| Finalize | 2.0; 2.8; 3.9 | 3.1; 5.3; 12 | |
| All of it | 3.7; 5.5; 24 | 7.7; 22; 66 | |
| A provider's, all of it | 4.4; 5.9; 24 | 102; 244; 390 | |
| **Fourth; sixth; last operator:** the median slice | 0.47; 0.49; 0.51 | 0.61; 0.64; 0.71 | |
| p99 | 0.61; 0.67; 0.84 | 1.03; 1.28; 1.88 | |
| **Before the outage:** an operator's cores; its CPU for a certificate | 4.8; 2.1 ms | 6.4; 2.1 ms | |
| The busiest operator over the least busy | 1.17 | 1.18 | 1.2 |
| Over the whole run, of the five that stayed up | 1.22 | 1.10 | |
| Sent; written, in MB a second, by one of those | 43; 22 | 55; 31 | |
| The lab's longest delay | 0.6 s | 1.7 s | 1 s |

- **The 23** all timed out at a challenge. The two that we read took 100 slow names one by one, and were cut off by the end of the run.
- **The 2,514** are mostly 1,625 with 503 at newOrder, and 799 that reached operator 1 and were not excused: 707 timed out at the directory and 86 had no answer at newOrder. Why so many came to it late was not traced.
- **Memory** rises with the orders that wait, up to the collector's aim. At 2,300 it fell again. At 3,100 the backlog outlasted the load.
- **An operator did not have 16 cores.** Its sites took 1.4, its hosts 1.1, and the network's tunnels an estimated 3 to 4, from their processes' CPU time in a short run. We did not sample the idle loops, so the true idle time is not known.

## 32 cores an operator

**They issue about 4,000 a second, and 6,400 is missed.** The core had a machine of eight cores to itself, and six workers had three more. Each ran once for 200 s, with a close and no fault, on the same machines. A first start of the second was given up, since it began two minutes late.

| | Offered 6,400 | Offered 4,500 | 4,500, with no host that has over a ninth of the sites |
|---|---|---|---|
| Issued a second; in the best 17 s | 3,873; 5,560 | 3,986; 5,144 | 4,101; 5,001 |
| Served, by the end of the run | 912,078 of 1,280,000 | 885,304 of 900,000 | 880,932 of 900,000 |
| A small account's wait: median; p99 | 14 s; never | 7.4; 68 s | 8.8; 40 s |
| The cores of a core; of its workers | 3.2 to 4.4; 5.6 to 7.0 | 2.8 to 4.3; 5.4 to 6.4 | 3.2 to 4.4; 5.2 to 6.5 |
| The busiest operator over the least busy | 1.13 | 1.17 | 1.11 |
| A core's memory | 3,366 MiB | 2,906 MiB | 3,101 MiB |

- **What stops it is the core's machine.** No core got beyond 4.5 of its eight cores, and the slower machines stayed there while their backlogs grew. Tunnels for its 50 MB a second each way probably had most of the rest. Eight cores are the most to be had here.
  A core costs about 1 ms for a certificate, so 6,400 a second needs 6 to 7 cores for it alone. Of that, orders and ACME take 24%, the collector 16 to 19%, stores 15%, the scheduling of checks 12% and slices 11%. Workers used under a third of their machines.
- **A close costs 2 to 4 s with no entry,** since it voids all that is endorsed and not yet in a slice. Doors then take fewer orders for a while, as they have finished fewer. That is once an hour, and weighs on a run of 200 s.
- **A wrong guess:** the bound on visits to one host, of about 3,900 here, since a third of the sites have the same one. Spreading them halved the p99 of challenges, and gained 3% in the rate.
- The largest slice had 10,336 entries, which 7 MiB would not have held.

All the runs for this question, with those of [overload](overload-at-full-size.md#the-second-answer) and [one URL](one-url-at-full-size.md#the-third-answer), took about 570 core-hours.

```sh
sysctl kernel.sched_autogroup_enabled=0
taskset -c $each_core chrt -i 0 $busy_loop &
scenarios/measure.py play --bin bin --out out/$host --data /var/tmp/run --here $host --start $start --set load.one_name=true \
  --rate 2300 --length 1200 --outage 300 --drain 240 --linger 200 --at-others 3 --cores $seven --beside $seven_more --load $seven_others
```

For 32 cores, give `--beside` three times, with `--at-core 0 --at-others 2`.

## The final code, 8b6f9ef0

**It issues 3,100 a second until two go out, and then misses that widely.** This is [one run of 20 minutes](the-rate-with-two-out.md#the-answers-for-the-final-code), laid out as the long runs above, on new machines. That file has the question, the losses and a run at 3,600.

| The job: 3,720,000 good owners, offered over 1,200 s | |
|---|---|
| Served, by 1,440 s | 3,545,918 |
| The least time that the operators' CPU could need, [counted as above](#the-answer-for-7b0da848) | 150 s |
| CPU of an operator for a certificate, before the outage; the limit is 0.65 ms | 2.5 ms |
| **A small account's order,** in seconds: median; p90; p99 | |
| The directory | 0.08; 1.4; 90 |
| newOrder | 0.27; 8.4; 90 |
| Challenges; the limit is 0.4 | 3.8; 35; 104 |
| Finalize; the limit is 1.1 | 3.2; 5.4; 11 |
| Download | 0.11; 0.31; 0.72 |
| All of it; the limit is 1.7 | 9.5; 95; never |
| A provider's, all of it | 206; 414; never |
| **From a slice's date** until the fourth; sixth; last operator served it. The limit is 0.4 | |
| The median slice, of the 805 that all seven served | 0.63; 0.66; 0.73 |
| p99 | 1.05; 1.17; 1.68 |
| The close, at the five that were up | 0.70 to 0.78 |

| 16 cores, on average over the five that stayed up | Seven up, 30 to 450 s | Two out, 460 to 580 s | The stall, 600 to 690 s | Seven up, 960 to 1,200 s |
|---|---|---|---|---|
| Entries a second | 3,095 | 2,827 | 265 | 2,711 |
| The core; its workers | 2.4; 5.2 | 2.9; 5.6 | 1.5; 2.4 | 3.1; 5.3 |
| Of those: computing; sending and receiving; the disk | 6.3; 1.2; 0.1 | No profile | No profile | No profile |
| Not the product: sites; tunnels and the rest of the kernel | 1.7; 1.7 | 1.5; 1.8 | 0.8; 1.6 | 1.6; 1.7 |
| Waiting for the host's CPU | 1.2 | 1.0 | 0.9 | 1.0 |
| Idle, waiting for clients, sites and peers | 3.8 | 3.1 | **8.9** | 3.2 |
| Sent; written, in MB a second | 52; 29 | 59; 35 | 22; 5 | 53; 31 |

The loops that keep cores awake count as idle, and hide any wait for the disk. Some task waited for it at most 1.4% of the time.
At 300 s a core spent 25% on orders and ACME, 19% on stores with their system calls, and 12% each on the collector, checks and slices. A worker spent 22% in sockets' system calls, 17% on signatures, 16% on handshakes, and 13% each on checks and tests of RSA keys.

**Why the last were last.**

- **Slices: nobody in particular.** Operator 7 was last for 188 of 805, and each of the others for 60 to 143. They are within twice their limit.
- **Orders: waiting for others.** In [two stalls](the-rate-with-two-out.md#the-stalls), one or two operators' checks shut every door while half of the cores were idle. The backlog from those outlasted the load.

**What stands in the way** is first those stalls, whose cause is not known. Then it is CPU, at nearly four times its limit, with flat profiles. With a backlog, seven operators issued only 2,711 a second, and each used more CPU than at 3,095.
The 2.5 ms is more than the 2.1 of 3334669e. The machines differ, so that alone does not show that the code costs more.

### Again, at 5835abbf

[This run](the-rate-with-two-out.md#a-trap-in-a-hosts-window-which-was-not-the-cure) served 3,674,420 of 3,720,000, and stalled twice too. The limits are as above.

| In seconds | Median | p90 | p99 |
|---|---|---|---|
| A small account's newOrder | 0.13 | 1.3 | 24 |
| Its challenges | 2.4 | 41 | 103 |
| Its finalize | 2.7 | 4.5 | 8.1 |
| From a slice's date until the fourth; sixth; last operator served it | 0.55; 0.58; 0.62 | 0.75; 0.85; 1.12 | 1.2; 1.4; 2.0 |

Over the whole run, an operator that stayed up spent 2.6 of its 16 cores in its core and 4.2 in its workers. Sites took 1.4, tunnels and the kernel 1.8, and its hosts 1.0. It was idle for 5.0, and some task waited for the disk 1% of the time.
Operator 6 was last for 365 of 826 slices. Its core used a fifth more CPU than the others', and its checks were the first to fall behind.
