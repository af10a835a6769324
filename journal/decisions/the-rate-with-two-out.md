# The rate with two out

## The questions for more machines

**Why do five operators of 16 cores issue 2,437 a second, when seven issue 3,100? And what does dae14858 issue on the very same machines, kept awake?**
One machine of 32 cores carries only a fraction of that. The least that answers both is two machines of eight cores for each operator, and seven for the owners, in runs of a few minutes.

## The answers

- **The outage was not the cause. The close in its middle was.** Five operators hold 3,100 a second until then, with little to spare. After a close, owners ask for their compact certificates, and each such call cost a core a tile of garbage.
- **With that mended, they issued 3,017 and 3,085 a second with two out, of 3,100 that were offered.** That is just short of the target, and the slowest machine's CPU sets it.
- **That is about 1.4 times dae14858, and not twice.** On these machines and with this lab, dae14858 holds 2,200 a second with two out, and gives way above that. Its 1,547 was the rate that it had been offered.
- **[The final code did worse](#the-answers-for-the-final-code),** on other machines and in a longer run.

These are all the runs, in the order in which they were made, once each on the same 21 virtual AMD EPYC machines, none replaced. They took about 180 core-hours. The layout and the load are those of [the long runs](where-the-time-goes.md#the-long-runs-for-3334669e).
The lab was d5f4be68's for every build. dae14858 has no shared name, so its owners used the doors' own URLs, and the lab moved them. Ours used the name. Rates are entries in the log while two were out, from 10 s into the outage. Run 1 has the lab's figure.

| | Build | Offered | Seconds of load; with two out | Before the close | After it | All the outage |
|---|---|---|---|---|---|---|
| 1 | d5f4be68, on [machines that were set up wrongly](#wrong-guesses-and-mistakes) | 3,100 | 120; 110 | | | 1,216 |
| 2 | dae14858, likewise | 2,000 | 100; 80 | | | 969 |
| 3 | d5f4be68 | 3,100 | 100; 80 | | | 3,056 |
| 4 | dae14858 | 2,300 | 100; 80 | | | 2,150 |
| 5 | d5f4be68 | 3,100 | 400; 300 | 3,074 | **2,548** | 2,802 |
| 6 | dae14858 | 2,700 | 140; 120 | 2,377 | **1,032** | 1,645 |
| 7 | 797bc8a5 with the first form of the mend | 3,100 | 220; 200 | 3,138 | 3,063 | 3,098 |
| 8 | dae14858 | 2,300 | 220; 200 | 2,207 | 2,063 | 2,130 |
| 9 | 035cf2d1, which has the mend | 3,100 | 400; 300 | 3,089 | **2,949** | 3,017 |
| 10 | dae14858 | 2,200 | 400; 300 | 2,248 | 2,205 | **2,226** |
| 11 | eb373286, with [a trial at two cores](#more-memory-for-the-collector) | 3,100 | 400; 300 | 3,104 | 3,067 | **3,085** |

Runs 5 and 9 are alike, but for the mend and about 30 other commits, so the mend's gain is not quite by itself. Short runs flatter a build, since their first batch is small. The lab's own figures for the outage are 2,787, 2,997 and 3,055 in runs 5, 9 and 11.
Run 11 also has the doors' new refusals. It issued 2,840 and 2,760 a second for 40 s while the two caught up, which took them 40 and 48 s.
It still missed 12,100 first runs of 1,240,000: 1,202 got 503 at newOrder, and the rest timed out at a challenge or finalize. The run ended 25 s after its load, which probably cut off most of those. The lab was up to 1.3 s late. No run lasted 20 minutes.
Runs 3, 5, 7 and 9 had some more gauges. From run 3 on, ours were built without cgo, as releases are, and dae14858 with it. From run 5 on, `somaxconn` was that of `deploy/sysctl.conf`.
Two more starts were given up within seconds: one for a port that was still in use, and one for machines that disagreed on its time. dae14858's judge had not finished when its runs were stopped, so **its losses and waits are not known.**

## What bound

**An operator is full at 3,100.** The earlier 6.4 of 16 cores was with seven doors, and left out all that is not the product. This is run 9, for the five that stayed up:

| Of 16 cores | The core | Workers | Sites | Tunnels and the kernel | Taken by the host | Idle |
|---|---|---|---|---|---|---|
| The least; the most | 2.4; 3.2 | 4.9; 5.5 | 1.4; 1.6 | 1.7; 1.9 | 1.0; 1.1 | 2.9; 4.4 |

The same work took 2.4 cores at two of the cores' machines, and 3.2 at two others. Those had 0.9 of eight idle after the close. With two out every name and seal needs all five, so they set the pace.

**After the close, every 30 s, a core's allocation rose from 350 to over 800 MB a second,** and its CPU from 3.1 cores to 4.5. Its ACME answers fell by half, and 5,000 calls waited for their turn.
The lab's owners ask for their compact certificates in groups, which keep in step. A status needs its entry's record, which is one of 256 in a compressed tile. So each that missed the cache allocated the tile twice, and pushed out a tile of new entries, which downloads need.
A core collects about once for each 900 MB. Orders then took 10 s, where they had taken 6, and the doors' forecasts admitted fewer.

**The mend** reads an old tile into memory that is used again, and copies out the one record. Tiles that were read are kept apart from those that were written, which costs up to 64 MiB more.

| | Before | After |
|---|---|---|
| `BenchmarkOldRecord`, with tiles of 40 kB and a small heap: µs, three times in turn | 50, 49, 52 | 31, 30, 30 |
| Its garbage, in kB | 67 | 7 |
| A core's allocation in the worst 5 s after the close, in MB a second | 918 | 639 |
| Issued a second after the close | 2,548 | 2,949 |
| Small accounts' calls that got 503 | 2,210 | 178 |

The first form kept 32 such tiles, and about half of the statuses missed them. The second keeps 128, and pools the compressed bytes. The two were not compared in like runs.
A miss still reads and decompresses a whole tile. At first the pool, which a process shares, kept a buffer's records, so two logs in one test could get each other's. It now drops them. Records that are compressed a few at a time would end that, at a cost in disk and another change of format.

## What did not bind

| | What we saw at 3,100, with two out |
|---|---|
| The line, and each door's room | It was nearly always empty, with room for 6,000 to 10,000 names |
| The forecast | Until the close, about 5,000 orders were under way at a door, and 8,000 to 9,000 might be. It binds only once orders take over 9 s |
| Room to finalize | Once, after run 5's close, it stayed shut for about 10 s at one door, with 2.4 cores idle. Its window is the seals of the last 5 s, and a close gives none for 4. Runs 7 and 9 did not repeat that |
| Sockets | First visits used 6,000 to 8,000 of 29,500. Those for silent sites were full, with 3,000 waiting |
| One host's window | Now and then a fast host's fell to under 100, with 2,000 to 3,000 names waiting for some seconds. Its answers had gone from about 10 ms to 50, probably by our own machine's delay |
| Dead leaders | Two slices in seven take 1.7 s and not 1. To pass over them sooner would save an order about 0.1 s by our estimate, and no CPU, so it was not tried |
| The close itself | 4 s with no entry. The next slices make most of that up |

Beyond that the profiles are flat, and we found no cut worth over 1% of an operator. Of a worker, system calls have 20%, handshakes 17% and signatures 17%.

### More memory for the collector

The collector takes about 15% of a core, which is at its aim of 2,560 MiB. In run 11, two cores had an aim of 3,328. Each is compared with one that had used as much CPU in run 9.

| Operators | The collector's share, with the usual aim; with the larger | The core's memory, in MiB |
|---|---|---|
| 2 and 7 | 14.5%; 11.4% | 2,567; 3,180 |
| 6 and 4 | 15.0%; 13.1% | 2,455; 3,109 |

That is under a tenth of one core for 600 MiB, so the aim stays.

## Clients that came late to a dead operator

The long run had 799 of those. Run 1 showed the same, and runs with less overload did not. The operator that was cut off got no call for the directory for 25 s, and then 300 to 1,500 a second, while a door that was up fell from 460 to about 100.
The doors that were up had begun to shed connections, and the name's health checks wait in the same queue. With under 40% of the addresses healthy, the DNS lists them all, the dead ones too. That chain is inferred from the counts: the checks were not logged.
Doors have since come to refuse an overload in words, and shed only a flood. In a flood with two out it can still happen.

## Wrong guesses and mistakes

- We expected a limit to hold orders back while cores stood idle, since only 6.4 were known to be in use. The idle time had never been measured. `measure.py` now counts the loops that keep a core awake as idle.
- **Those loops must share a scheduling group with the programs.** In runs 1 and 2 they were started from another session, so Linux gave their group half of the CPU, whatever their priority. Set `kernel.sched_autogroup_enabled=0` before they start.
- Run 3 suggested that nothing was wrong. Only a first batch of 600,000 entries showed the fall.

## The questions for the final code

**Does 8b6f9ef0 hold 3,100 a second for 20 minutes, with two out for five? And what is its best rate with two out?** No run above lasted that long, or was offered more. The layout is the same, on 21 fresh machines.

## The answers for the final code

**It does not hold 3,100. With two out it issued about 2,700 to 2,800 a second, and the long run nearly stalled twice.** That is about 1.25 times dae14858's 2,226, which ran on other machines. On those, runs 9 and 11 had 1.4 times. Neither is twice.
These are all the runs of 8b6f9ef0, one of each, in turn on the same 21 new machines. No rule of safety was broken, no good site was rejected, and no reason was false.

| | Offered 3,100 for 1,200 s, seed 94 | Offered 3,600 for 400 s, seed 99 |
|---|---|---|
| Entries a second: before the outage | 3,095 | 3,542 in the best 20 s |
| With two out, from 10 s into the 300 | **1,911.** It was 2,827 before the stall, and 265 for 90 s of that | **2,718.** 2,712 before the close, and 2,724 after |
| The lab's figure for the outage | 1,927 | 2,666 |
| Afterwards | 2,356, with a second stall. 2,711 in the last four minutes | 2,604, for 50 s |
| Good owners with no certificate, by 240 and 90 s after the load | 174,082 of 3,720,000 | 134,494 of 1,440,000 |
| `first_try`; `lost_with_door` | 94.9%; 8,773 | 91.1%; 10,479 |
| The two catch up | 59 and 49 s | 49 and 44 s |
| From its start, the one that lost power had opened its stores; caught up; taken the name | 7.1; 50; 54 s | 3.2; 40; 44 s |
| A core's memory by quarters, at most | 2,438; 2,599; 2,630; 2,609 MiB | 2,426; 2,470; 2,597; 2,602 MiB |
| The busiest over the least busy: seven before the outage; the five throughout | 1.22; 1.15 | 1.24; 1.17 |
| Most that a host took from an operator's machine, of 8 cores: before the outage; during it | 1.5; 0.6 | 0.6; 0.6 |
| The lab's longest delay; its bound is 1 s | 1.7 s | 2.5 s |

The lab's power cut drops what was not synced, and leaves the rest in the page cache. So a real start would open its stores more slowly.
In the long run, 78,105 owners got 503 at newOrder, and 68,452 got 503 or no answer at the directory. 14,145 had no answer at newOrder, and 11,474 timed out at a challenge or finalize. 832 got 500 at a challenge, and the example had just four passers.
In the short run most losses are timeouts, many of them probably from its end.

### The stalls

**One operator's checks that had not begun shut every door. We did not find why they did not begin.** It was not the close: the first began 30 s before that. These are the five that stayed up, from samples 5 s apart:

| Seconds into the load | 565 | 590 | 620 | 650 | 680 | 700 |
|---|---|---|---|---|---|---|
| `validation_pending` at operator 4, in thousands | 23 | 53 | 53 | 43 | 32 | 23 |
| At the others | 18 to 23 | 23 to 30 | 17 to 19 | 8 to 9 | 2 | 10 to 25 |
| `line_room`, at each door | Thousands | 0 to 773 | 0 | 0 | 0 | About 20,000 |
| Entries in the next 10 s, a second | 4,261, from 560 | 2,584 | 373 | 148 | 147 | 2,429 |

- Operator 4 began about 25,000 fewer names than the others between 575 and 595 s. It then began about as many as they did, however few that was, and worked off most of the rest only once the doors opened at 690 s.
- Its `validation_scarce` said `hosts` in 12 of 18 samples. No check was throttled. The five had 8.9 of 16 cores idle, and no host took over 0.7 of a machine's eight.
- **It happened again with all seven up.** From 810 s, operators 4 and 7 each came to have over 40,000 pending. Doors had no room for most of the time from 840 to 940 s, and issued 825 a second from 860 to 920 s. Operator 4 later had 90,000, and doors then stayed open.
- Our guess is [the window of the largest host](#what-did-not-bind), which was seen to fall for some seconds before. That does not explain why it would stay small on an idle machine. No metric shows one host's window or queue, so start with that.
- Neither `validate/schedule` nor `protocol/line` has changed since run 11. No run of 400 s stalled like this, and no stall was noted in [the long runs of 3334669e](where-the-time-goes.md#the-long-runs-for-3334669e). So we cannot say whether this is new, or rare.

Outside the stalls, CPU set the rate. The fullest machine had 0.7 of eight cores idle in the short run. Whether runs 9 and 11 owe their 300 more a second to their machines or to their code is not known, since no build ran on both.

## A trap in a host's window, which was not the cure

**The question for more machines: do the stalls go once a host's window cannot stay at its least size? They do not.**

Reading `schedule/window.go` showed a trap. Between two and three times the least answer time, a window neither grew nor shrank. At its least size it relearned that time, but only until it was back in that band. So a lasting delay at the operator kept a large host at 32 visits for good.
A model that a second reader wrote compared the options. It has 76 cases of a lasting delay, and hosts that queue.

| Option | Cases that stay pinned | What it cost |
|---|---|---|
| As it was | 53 | |
| Relearn slowly in the band too, and shrink slowly there | 0 in our test | A queueing host got 161 visits at once, where a test allows 150. The last answers of a large window raised the least time |
| Relearn in one step, after a whole round at the least size (363b6d5e) | 0 | Tasks that linger hid our own queue. A host with four workers got 1,700 visits in place of 90, and nearly half timed out |
| **The same, only for delays under 250 ms** (5835abbf) | 0 | Queueing hosts and lying tenants are as before. A host with heavy-tailed delays gets 4% fewer visits over 20 seeds, and up to half as many in single seeds of harsher models |

The second reader rejected the third option, and did not read the fourth. A run of the third was stopped after four minutes. The fourth ran once, on 21 new machines, with seed 94 again:

| | 8b6f9ef0 | 5835abbf |
|---|---|---|
| Entries a second: before the outage; in it; afterwards | 3,095; 1,911; 2,356 | 3,107; 2,705; 2,440 |
| In the outage, before its stall | 2,827 | 3,053, for 220 s |
| Good owners with no certificate, of 3,720,000 | 174,082 | 45,580 |
| `first_try`; `lost_with_door` | 94.9%; 8,773 | 98.7%; 5,329 |
| A small account's wait: median; p90 | 9.5; 95 s | 6.0; 58 s |
| The two catch up | 59 and 49 s | 41 and 46 s |
| Stalls | From 580 and 840 s | From 710 and 1,090 s |

No rule of safety broke, and no reason was false. **The better figures are not shown to be the change's:** the machines differ, and the first stall only came later in the outage.
The stalls look the same. Operator 6, which had the fullest machine, went from 25,000 pending to 57,000 in 40 s and named `hosts` as scarce. Every door's room was then 0, and it worked off only about 250 names a second. It later had 198,000, and the doors shut again once two more operators had about 40,000.

The change stays, since the trap is real. What is left to try: a delay of over 250 ms can still pin a window, and so can failures of a quarter of the visits. No metric shows one host's window, so add that first.
Then ask why names that wait at one host take away an operator's room for all hosts.
