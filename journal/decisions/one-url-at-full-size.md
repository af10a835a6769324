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
