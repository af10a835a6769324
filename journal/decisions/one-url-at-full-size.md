# One URL at full size

## The question for more machines

**What is dae14858's `first_try` on `one-name.toml` at its full 800 orders a second, and do operators with machines of their own work off the backlog of 15 s without a quorum?**
[The run on one machine of 32 cores](owners-with-one-url.md#what-dae14858-does) averaged 27 of them, never cleared that backlog, and left the lab without sockets. Half of the rate cannot answer it: there the backlog was no trouble.

The least that answers it is a machine for each operator with its sites, and two for the owners: nine of eight cores. The scenario gives an operator 16 cores, and eight is the most to be had.
With four, a backlog that stayed would again say nothing. The owners need about seven cores in calm, and room for a backlog.

## The answer

**98.04%, 99.34% and 99.44%, for a target of 99.99%.** The backlog did clear: the 15 s without a quorum are named in 9, 2 and 1 misses. These are all the runs that were made, on new seeds. They took 49 core-hours.

| | Seed 11 | Seed 12 | Seed 13 |
|---|---|---|---|
| `first_try` | **98.045%** | **99.341%** | **99.445%** |
| Missed, of 244,000; the target allows 24 | 4,707 | 1,594 | 1,348 |
| `lost_with_door` | 3,287 | 2,130 | 1,288 |
| Good owners who never got a certificate | 6,961 | 3,376 | 2,259 |
| The wait: median; p99 | 10.3 s; never | 6.0 s; never | 5.1; 95 s |
| `P4/unsettled` | 3 | 2 | 1 |
| The lab's longest delay; its bound is 1 s | 1.4 s | 1.2 s | 1.1 s |
| CPU time that its host took from each operator's machine, in % | 3, 5, 20, **45**, 12, 19, 15 | 3, **45**, 12, 6, 9, 10, 17 | 7, **31**, 12, 8, 11, 18, 9 |

| Missed, by cause | Seed 11 | Seed 12 | Seed 13 |
|---|---|---|---|
| No answer from a door that had been dead for over 15 s. Most examples are running Caddys | 1,299 | 1,029 | 888 |
| 503 at a door with a full disk | 680 | 506 | 433 |
| Lost with a door, beyond 15 s of its orders | 2,673 | 0 | 0 |
| 500 at a challenge: fewer than five operators had a result for every name. The examples have 10 to 100 names | 49 | 51 | 24 |
| A timeout at a challenge, with 30 or 100 names. Some are probably the end of the run | 2 | 5 | 2 |
| The client stopped waiting while its order was `processing`. These are the `P4/unsettled`, but for one at a full disk. The examples are lego's, with 100 names | 3 | 3 | 1 |
| 503 at finalize, without a quorum | 1 | 0 | 0 |

| Lost with the door, of what was allowed | Seed 11 | Seed 12 | Seed 13 |
|---|---|---|---|
| A hang of 40 s, at 2 | 837 of 1,638 | 951 of 1,635 | 376 of 1,794 |
| A cut of 30 s, at 3 | 97 of 895 | 175 of 991 | 113 of 952 |
| A crash, back in 2 s, at 4 | **3,120 of 863** | 263 of 842 | 278 of 845 |
| A power cut of 90 s, at 1 | **1,310 of 894** | 211 of 804 | 161 of 865 |
| Death for good, at 7 | 596 of 907 | 530 of 888 | 360 of 836 |

In seed 11, operator 4's machine was short of CPU throughout, and 2,734 of those who were lost in its crash were at their challenges. So a slow door seems to gather orders, and to lose them all when it dies. That is inferred, and does not explain the power cut.
That machine was replaced after seed 11, and no other was. The run counts, since a slow operator excuses nothing.

## What the figures do not show

- **The hosts were busy,** as the first table shows. The machines were 38 to 60% busy with their own work. Expect shorter waits on quiet ones.
- **Every process had 20,000 open files,** where the shipped unit gives an operator 262,144. That lets a door have 12,000 connections, and operators had up to 13,835 files in all. Whether doors held anyone back for that was not measured. No process of the load passed 7,600 in a sample.
- **The run ended 150 s after its last order,** not five minutes, to fit three runs. An order that was cut off counts as missed.
- **Owners are next to the doors, and come from a trusted proxy's address.** That spares them most races with a closing connection, and probably flatters an orderly restart. No run lost an owner to [that race](../bugs/doors/stop-closes-a-call-that-has-just-begun.md).
- The lab missed its own bound on delay in each run, by up to 0.4 s.
- Later commits have not been measured at this size.

## How to repeat it

The product is dae14858, with the lab's four commits on top. This gives the source of the programs that ran:

```sh
git checkout --detach dae14858
for c in 5b1a480f c29f0a8c 578bd8de 4fddeb13; do git diff $c^ $c -- internal scenarios | git apply -3; done
CGO_ENABLED=0 go build -o bin/ ./cmd/...
```

Each of nine virtual AMD EPYC machines of eight cores then ran this, with `tcp_tw_reuse` set and the ports from 17,000 to 65,000. `one_name` needed no change for several machines.

```sh
bin/lantern-lab node scenarios/one-name.toml --seed 11 --distance --processes 6 \
  --set consortium.cores=8 --set 'load.drain="150s"' --operators "$seven" --sites "$seven" --load "$two" \
  --here "$host" --start "$start" --dir out --report report.json
```

The fifth commit, by which [dehydrated follows no redirect](../bugs/testing/first-try-excused-too-much.md), came too late for these runs. That release sends dehydrated none.

## The second question for more machines

**With the name in the policy, doors that step aside and stops that drain, does `one-name.toml` meet its target at full size, and what causes each loss that is left?**
One machine is still too small for it. Each run gets the same nine machines as before. Three run side by side, which takes no more core-hours than in turn.

## The second answer

**No. Two runs of thirteen met 99.99%, one of them the only run of the released code. None met the bounds on the wait.** These are all the runs, each on a new seed, with the whole drain of five minutes. No good site was rejected, and no reason was false.
The machines vary more than the builds do, so no row shows a change's gain by itself. The causes below do.

| Build | Seed | `first_try` | Missed; 24 may | `lost_with_door` | Wait: median; p99 | Most CPU that a host took from an operator |
|---|---|---|---|---|---|---|
| 48481796 | 21 | 99.699% | 725 | 2,934 | 10.6 s; never | 45% |
| | 22 | 99.984% | 40 | 1,107 | 5.6; 48 s | 12% |
| | 23 | 99.822% | 433 | 996 | 6.9; 59 s | 22% |
| 2f5f5129, with changes 1 to 4 | 31 | 99.546% | 1,098 | 2,291 | 11.9 s; never | 54% |
| | 32 | 99.978% | 54 | 969 | 5.4; 37 s | 11% |
| | 33 | 99.979% | 50 | 1,054 | 5.5; 46 s | 23% |
| b7db8c71, which has 1 to 4, with 5 and 6 | 51 | 99.546% | 1,096 | 2,361 | 9.9 s; never | 60% |
| | 52 | 98.925% | 2,588 | 3,251 | 15.5 s; never | 18% |
| | 53 | 99.766% | 565 | 2,484 | 6.6; 272 s | 16% |
| The same, with 7 | 61 | 99.920% | 193 | 2,276 | 9.4; 105 s | 29% |
| | 62 | **99.997%** | 7 | 990 | 5.6; 40 s | 22% |
| | 63 | 99.982% | 43 | 1,167 | 5.8; 50 s | 26% |
| **99726834, as released:** 1 to 3, 5 and 7 | 71 | **99.993%** | 18 | 916 | 5.4; 45 s | 16% |

| Missed, by cause | 21 | 22 | 23 | 31 | 32 | 33 | 51 | 52 | 53 | 61 | 62 | 63 | 71 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 503 from the forecast, when the quorum came back | 79 | 0 | 268 | 670 | 0 | 0 | 761 | 452 | 0 | 50 | 0 | 0 | 0 |
| 503 from the forecast at other times: a slow door, or two operators out | 414 | 0 | 101 | 17 | 0 | 0 | 227 | 1,716 | 30 | 104 | 0 | 30 | 0 |
| 500 at a challenge: the order had five passers left, and one died | 96 | 39 | 57 | 60 | 46 | 45 | 18 | 84 | 67 | 32 | 4 | 5 | 16 |
| At or after finalize. Nearly all span a death or a power cut, probably of one of just five passers | 7 | 1 | 3 | 8 | 6 | 4 | 22 | 23 | 465 | 4 | 0 | 4 | 1 |
| Lost with a slow door, beyond 15 s of its orders | 124 | 0 | 0 | 342 | 0 | 0 | 62 | 278 | 0 | 0 | 0 | 0 | 0 |
| Cut off by the end of the run, or no answer from a door that shed | 5 | 0 | 4 | 1 | 2 | 1 | 6 | 35 | 3 | 3 | 3 | 4 | 1 |

The last release's two largest causes are gone: we found no owner lost to a door that was long dead, or to a disk that refused a write.

## What was changed

| | What we saw | Cause | Change | Afterwards |
|---|---|---|---|---|
| 1 | Up to six doors finalized nothing while one operator's disk was full, or its resolver down | One late signature had a door doubt an honest operator's passes for ten minutes. Doors came to doubt up to six, and then waited for the one that could not answer | A later signature ends that doubt. Seals still distrust it | Doubts lasted a minute, and doors still stalled |
| 2 | 503 as the quorum came back | Calls are held until the listener's room is tight, but the forecast dropped them at less | Small accounts have it shed first, and are dropped only when it is full | Not shown. See 7 |
| 3 | 101 and 277 got 503 at a slow door | Two operators were draining, so only four peers had room, and the door had to stay | It sends orders on while three or four have room | 1, 0 and 0; later 19, 107 and 0 |
| 4 | 100 names by lego or dehydrated | They take minutes. The order lost the first two operators that were out, and then operator 7 died | With ten names to come, it waits up to two minutes for its last spare | **No gain** |
| 5 | The stalls of 1 | A late yes was a minute's doubt too | It ends once the request is logged and the operator endorses again | No door stalled then |
| 6 | The losses of 4 | An operator with no resolver still gives noes for bad sites, so it did not look out | The order waits for one that is only late too | 2 to 19 orders of 100 names were lost in a run, where about 35 had been |
| 7 | The 503s of 2 | A door that had had a queue in the last minute took the end of an outage for a lasting overload. It had finished nothing lately, so every wait looked endless | The calls that an outage has held are a new burst | 50, 0 and 0, after 761, 452 and 0 |

Change 3 gives way on a rule of the design, which left the name to others only if five have room. The name's rule stands, but two liars and one honest door with room can now get two thirds of what a full door would refuse, and of its dehydrated clients.
**Changes 4 and 6 were taken out again,** and are [a patch](../experiments/waiting-for-the-last-spare.patch). They make a long order as slow as its slowest operator, once another is lost to it: `TestASlowSixthCostsALongOrderLittle` took 41 s, and allows 9.5.
Without change 6 this cause alone lost 39 to 96 orders in six runs, and 16 in the last. So one run within the target does not show that the next will be. [A wait for a sixth that has only lately become late](a-sixth-passer-for-long-orders.md) has since done both.

**Wrong guesses.** Change 4 passed its test, which stopped the operator. Change 2 rested on a door whose listener was 57% full. But in seed 51 a door refused 556 with its listener 37% full, so room was not the cause there, and perhaps not before.

## What is left

- **A door that is short of CPU refuses orders,** and gathers those that it then loses in a crash. With two operators out, there are often not three others with room. In seed 52 the owners' machines were full too, and the lab was up to 2.6 s late.
- **An order with just five passers dies with any of them.** The longer orders are open, the more do. In seed 53, 5% of orders took over a minute for some minutes, at every door, and 97% of those used http-01. That points to the line for the host that throttles, and was not confirmed.
- **The wait.** At best, the median challenge took 3.1 s and the finalize 1.8 s. Those lost with their door use up 0.4 of the 1% that the p99 allows.

## What the lab excuses

We compared the count with that of the first three runs. It leaves out owners who know every door, of whom this scenario has none, and excuses no more than before.
Two things have made the scenario itself milder. A restart now drains for up to 25 s, and an operator's time away runs from its exit. And the model of the DNS drops a door after one failed check, as the shipped recipe does.
"15 s of a door's orders" are those that it took in the 15 s before the fault. That is fewer at a slow door, and twice as many at one that has just worked off a backlog: the hang was allowed about 1,700, and the others about 900.

## How these were run

The command is the one above, without the shorter drain. The lab had one more line, which printed each first run that failed or took over 30 s. Operators could again open only 20,000 files.
The same 27 machines made the first three rounds, but for the one that had lost 54% of its CPU, which was replaced after seed 31. During the second and third rounds up to 37 more of our machines ran other tests, perhaps on the same hosts.
The fourth round had 27 new ones, and the last run nine. That build had one run and not three, since our share of the machines was used up. With [the runs of overload](overload-at-full-size.md), all this took 340 core-hours.

## The third question for more machines

**Now that long orders wait for a sixth passer, and orders cost less, does `one-name.toml` meet its targets on three new seeds?** Each run has nine machines, as before.

## The third answer

**All three runs of 3334669e met 99.99% and the median wait. All three missed the p99.** The scenario was unchanged, with its whole drain. No good site was rejected, and no reason was false.
Every machine was [kept awake](where-the-time-goes.md#the-short-runs), which the earlier runs were not. So the machines share the gain with the code, most of all in the waits. None was replaced, and 74 more of ours ran other tests meanwhile.

| | Seed 81 | Seed 82 | Seed 83 | Target |
|---|---|---|---|---|
| `first_try` | **99.998%** | **99.999%** | **99.998%** | 99.99% |
| Missed, of 244,000 | 5 | 3 | 6 | 24 |
| Of those: 500 at a challenge; a timeout there | 2; 3 | 2; 1 | 2; 4 | |
| `lost_with_door` | 991 | 786 | 945 | |
| The wait: median; p90; p99 | 4.6; 11.7; **38.8** s | 4.6; 8.8; **31.4** s | 4.6; 9.2; **36.1** s | 5; 30 |
| The lab's longest delay | 0.13 s | 0.13 s | 0.13 s | 1 s |
| Most CPU that a host took from an operator | 4% | 5% | 16% | |
| **Served, but after over 30 s** | 3,327 | 1,840 | 2,331 | |
| Their longest step: a challenge; the directory; finalize; newOrder | 2,161; 394; 368; 312 | 955; 365; 251; 231 | 1,063; 419; 430; 329 | |
| At or beside: the hang; the cut of one; the 15 s with no quorum | 742; 364; 449 | 332; 251; 263 | 717; 287; 371 | |
| The power cut; the first full disk; the first slow CPU | 326; 385; 387 | 278; 251; 209 | 325; 228; 134 | |
| With a site that is slow by design | 446 | 375 | 392 | |

The misses that we read have 10 to 100 names, taken one by one, and most have slow sites. The 500s had four passers left after the death of operator 7. The timeouts look like the end of the run.
No one fault makes the p99. Those lost with their door and the slow sites use up about half of the 1% that it allows.

## The question for the final code

**Do 99.99% succeed at the first try at 8b6f9ef0, and who waits?** The runs so far are of earlier code, and one machine cannot carry the load. Three runs on new seeds need nine machines of eight cores each.

## The answer for the final code

**All three runs of 8b6f9ef0 met 99.99%. Two met the median wait, and all three missed the p99.** These are all the runs, side by side on new machines that were kept awake, while 35 more of ours ran other tests.
No rule was broken, no good site was rejected, and no reason was false. They are no better than [the runs of 3334669e](#the-third-answer), and one is much worse.

| | Seed 91 | Seed 92 | Seed 93 | Target |
|---|---|---|---|---|
| `first_try` | **99.993%** | **99.997%** | **99.998%** | 99.99% |
| Missed, of 244,000 | 17 | 7 | 6 | 24 |
| Of those: 500 at a challenge; a timeout there; 503 | 11; 3; 3 | 5; 2; 0 | 2; 4; 0 | |
| `lost_with_door` | 1,385 | 985 | 775 | |
| The wait: median; p90; p99 | **5.35**; 22.2; **84.2** s | 4.84; 10.7; **35.8** s | 4.70; 9.0; **32.7** s | 5; 30 |
| The lab's longest delay | 0.19 s | 0.08 s | 0.16 s | 1 s |
| Most CPU that a host took from an operator | 11% | 6% | 13% | |
| **Served, but after over 30 s** | 14,067 | 2,324 | 2,058 | |
| Their longest step: a challenge; the directory; finalize; newOrder | 12,572; 377; 705; 332 | 1,120; 388; 568; 223 | 1,017; 374; 410; 224 | |
| The fault that is named most | Beside the power cut, 3,037 | The hang, 397 | The first full disk, 374 | |
| With a site that is slow by design; at the host that throttles | 582; 377 | 396; 141 | 402; 172 | |

The waits count only orders of up to ten names. The 500s that we read had four passers. Most have slow sites or 100 names, but one, at the 15 s with no quorum, was an ordinary order of two names. The timeouts that we read have 100 slow names.
In seed 91, ordinary owners of every client waited at their challenges, during and beside most of the faults. Its doors' lines had 230 waiting on average, where the others had 59 and 42. **We did not find why.**
