# Overload on separate machines

## The question for more machines

**With two operators out, do doors keep their best rate at three and ten times that rate, recover within a minute, spare small accounts a providers' rush, and take 24,000 stock clients in ten seconds?**
On one machine the lab ran out of sockets at ten times, and took its CPU from the operators. The least that answers the first three is operators of one core, each on a machine of two with its sites, and machines of eight cores for the owners.
The burst needs two machines of eight cores for each of the five operators, for a few minutes.

## The answer

**Nothing collapses, and memory is bounded, but every row misses its target.** These are all the runs, one of each. Operators 6 and 7 were dead throughout.

A first run raised the load from 100 to 400 a second in steps of 40 s. Operators of one core kept up with about 150, so the three scenarios had `--scale 0.075`. They ran with the code of 1cf35f8e, which is from before changes 5 and 7 [for one URL](one-url-at-full-size.md#what-was-changed).

| | Three times | Ten times | Target |
|---|---|---|---|
| Offered a second, for four minutes | 450 | 1,500 | |
| Issued a second before that, with 150 offered | 134 | 127 | |
| Issued a second during it | 113 | 102 | |
| As a share of the best batches, by the lab's count | **84%** | **69%** | 90% |
| As a share of 150 | 75% | 68% | |
| An operator's memory, at most | 752 MiB | 758 MiB | bounded |
| The wait of owners who came from a minute after it: median; p90 | **41; 295 s** | **72 s; never** | ordinary |
| Most CPU that a host took from an operator | 29% | 10% | |

- **The rate.** Operators used 60 to 70% of their one core, both before and during the overload, and their machines were a quarter idle. So either the forecast takes too few, or waits that it does not see set the rate. We did not find out which.
- **Recovery.** Doors issued 105 to 135 a second for minutes afterwards, with 75 offered. Dropped clients go on trying the name's addresses, and providers had a backlog of their own. So the overload lasts longer than its load.
- **Orders that were taken and then lost:** about 100 and 1,000. Some 50 and 70 expired, since the scenario's batches last two minutes and dehydrated takes longer over 100 names. The rest got no answer or were cut off by the end of the run.
  Those that we read were providers' that needed a nonce, which they fetch from the name while it sheds. So work under way does not always go first.
- The tenfold run reported 8,004 certificates as never having a compact form, and the first run 6,541. Each is of a batch that was still open when the lab stopped, which looks like the lab's fault.

| Two providers' rush: 337 a second, and 38 from small accounts | | Target |
|---|---|---|
| Small accounts that were refused | none | none |
| Their wait: median; p99 | 11.6; **35 s** | 30 s |
| The providers' | 181; 270 s | |
| Lost, of 90,000 | 1, with 500 at a challenge | 9 |

Small accounts waited at `newAccount` and `newOrder`, with a p99 of 14 s at each, and their finalizes took 5 s. Hosts took 22 and 26% from two operators. Once only providers were left, the same operators issued 200 a second.

The burst ran at b7db8c71, with [changes 5 and 6](one-url-at-full-size.md#what-was-changed). Each operator had a core and a worker on one machine of eight cores, and two workers on another. Six more had the owners.

| 24,000 stock clients in ten seconds | | Target |
|---|---|---|
| Lost | **6** | none |
| The wait: median; p99 | 10.6; 29.9 s | |
| An operator's memory | 868 MiB | |

Three got 503 at `newAccount`. The example is dehydrated, at the door whose host took 28% of its CPU. Three orders expired with the two-minute batch, and both examples are slow sites. A first start of this run was given up before its load began, since a port was in use.

## How to repeat it

Run this on every machine, with `tcp_tw_reuse` set and the ports from 17,000 to 65,000. The owners had three, six and two machines, with six, eight and four processes on each.

```sh
bin/lantern-lab node scenarios/acme-overload.toml --scale 0.075 --set consortium.cores=1 --distance --processes 6 \
  --operators "$seven" --sites "$seven" --load "$owners" --here "$host" --start "$start" --dir out --report report.json
```

The burst had no `--scale`, and had `--set consortium.cores=8 --workers 3 --worker-hosts …`, as [measure.py](../../scenarios/measure.py) sets them.

## The second question for more machines

**With [the five causes mended](an-overload-that-ends.md), do the four rows meet their targets?** The machines are those of the first answer. Orders now cost less, so a first run finds the best rate again.

## The second answer

**The rush meets its target, and the burst misses by one. The two lasting overloads still miss, on the rate and on recovery.** These are all the runs, one of each on a new seed, at 3334669e. Every machine was [kept awake](where-the-time-goes.md#the-short-runs).

A first run, at de79b75d, offered 150, 190, 230, 270 and 320 a second for a minute each. It issued 142, 177, 169, 159 and 140, so the scenarios had `--scale 0.09`, which is 180 a second.

| | Three times | Ten times | Target |
|---|---|---|---|
| Entries in each batch of two minutes: before | 20,162; 19,425 | 18,622; 17,856 | |
| During | 15,915; 15,146 | 11,983; 14,036 | |
| After, with 10,800 offered in each | 21,236; 20,653 | 17,145; 18,265; 16,290; 15,812 | |
| As a share of the best two batches | **74%** | **71%**, by our count | 90% |
| The wait of owners who came from a minute after it: median; p99 | **13; 226 s** | not known | ordinary |
| An operator's memory, at most | 824 MiB | not known | bounded |
| Most CPU that a host took from an operator | 12% | 13% | |

- **The tenfold run has no report.** We ended it six minutes after its load, at a time limit of our own, while it still had owners waiting. So it had not recovered either.
- **The rate.** Against the batches before the overload, the first run kept 78%. The first answer's 84% and 69% were of a lower best rate, and these are 129 and 108 a second where those were 113 and 102.
- **Recovery.** Doors ran at their full rate for four minutes afterwards, with half of it offered. Providers waited 84 s in their own queues at the median, so the backlog is probably theirs. We did not split the p99.
- 46 orders of the first run became invalid through the CA's fault. We did not read why.

| | Measured | Target |
|---|---|---|
| **Two providers' rush:** small accounts that were refused | none | none |
| Their wait: median; p99 | 8.7; 20.3 s | 30 s |
| Lost, of 108,000 | 4, each with 100 names and 500 at a challenge | 10 |
| **24,000 stock clients in ten seconds,** at operators of 16 cores: lost | **1.** It took 30 slow names one by one, and its order expired with the short batches | none |
| The wait: median; p99 | 5.6; 11.7 s | |

## The third question for more machines

**Why did orders become invalid through the CA's fault, and where does the missing quarter of the rate go?** The machines are those of the first answer, with the operators' logs, metrics and profiles kept.

## The third answer

**The rate is met, narrowly at ten times. Small accounts recover, and providers do not.** The invalid orders had [expired](../bugs/acme/an-expired-order-blamed-absent-operators.md), and [the causes of the lost rate](refusing-in-words.md) have their own file.
These are all the runs of the chosen design, with seed 1 and `idle_for`. Operators had one core, on machines of two for three times (`--scale 0.085` to `0.09`) and of four for ten (`0.115`).

| | Three times | | Ten times | | |
|---|---|---|---|---|---|
| Code | 84156e42, before a rebase | 84156e42 | With a flood at 3, not 2.75 | 84156e42 | With the port's five saved seconds |
| Batches before | 19,928; 20,253 | 18,654; 18,166 | 25,173; 24,455 | 24,871; 24,294 | 24,528; 25,036 |
| During | 21,809; 19,908 | 18,129; 18,565 | 23,701; 23,603 | 21,148; 23,715 | 23,827; 22,513 |
| Of the best two, where 90% is due | 100% | 100% | 94% | **91%** | 93% of those before. We ended it there |
| Small accounts that came from a minute after: median; p99 | 6.5; 18.4 s | 6.9 s; spoilt | 6.4; 17.5 s | 6.9; 18.9 s | |
| Such providers: their wait, at the median | **161 s** | **196 s** | **Not served by the end** | **Likewise** | |
| Of that, in their own queues | 153 s | 189 s | All | All | |
| Orders lost for want of a nonce | 53 | 122 | 609 | 657 | |
| Orders that expired with the short batches | 145 | 104 | Not counted | 235 | |
| An operator's memory, at most | 832 MiB | 826 MiB | 865 MiB | 855 MiB | |

On the second column's machines, d5f4be68 with `idle_for` kept 73%, and lost 210 orders for want of a nonce.

- **`recovered_p99` still misses,** since it counts providers. They keep all that they could not order: at three times that is about five minutes of the consortium's whole rate, so no door could clear it in one.
  Their wait at a door's `newOrder` had a p99 of 7 to 10 s.
- Both tenfold reports have `P4/stranded` for the batch that was open when the lab stopped, as in the first answer.
- **Both threefold runs were tainted by the run before,** on the same machines and with the same keys. In the first, the owners began 32 s before the old operators had ended. The report has `P5/wrong-bytes` for another policy, and `P2/two-heads` for a log of 137,554 entries.
  This run had 137,367, so we take that log for the earlier run's. We did not compare its head.
  In the second, the old owners ran for 13 s against the new sites, and left their responses there. The 323 good orders that were rejected ten minutes later have the serials of those seconds. Stop every part of a run before the next begins.

## The fourth question for more machines

**On fresh machines, where no earlier run can taint it, does a threefold run break a safety rule? And what are the four rows at 8b6f9ef0?** The machines are those of the third answer, and of the first for the burst.

## The fourth answer

**No rule of safety was broken in any run, and no good site was rejected.** That supports the third answer's view that its threefold runs were tainted. The rate and the burst meet their targets. Providers still do not recover, and the rush lost too many orders.
These are all the runs of 8b6f9ef0, one of each on a new seed. The first two had new machines. The rush followed the threefold run, and the burst followed [other runs](one-url-at-full-size.md#the-answer-for-the-final-code), each once all that run's processes were seen to have ended.

| | Three times, `--scale 0.09`, seed 95 | Ten times, `0.115`, seed 96 | Target |
|---|---|---|---|
| Batches before | 19,575; 19,039 | 24,037; 23,031 | |
| During | 17,417; 20,186 | 24,500; 22,721 | |
| Of the best rate, by the lab's count | **97%** | **92%** | 90% |
| Small accounts that came from a minute after: median; p99 | 7.3; 19.1 s | 5.9; 16.3 s | 30 s |
| Such providers | **88; 189 s,** of which 76; 178 in their own queues | **Not served by the end** | 30 s |
| Orders lost at a challenge for want of a nonce | 97 | 691 | |
| Orders that expired with the short batches | 118 | 208 | |
| An operator's memory, at most | 750 MiB | 789 MiB | bounded |
| CPU that a host took from an operator's machine, at most | 11% | 7% | |
| Violations | None | Three kinds | |

The causes of losses are from one example of each. The threefold run missed `recovered_p99`, with 179 s, as a bound on speed. The tenfold run's violations were these:

- **`P4/unsettled`, once, is the product's.** An order was finalized, and its client then needed a nonce for the download. It asked the name, whose door was shedding, and gave up.
- `P4/stranded` names all 9,193 good owners of the last batch, and no other. The owners stopped about a minute before that batch closed, so this is the lab's.
- `recovered_p99` is never, since providers were still working through their own queues.

| | Measured | Target |
|---|---|---|
| **Two providers' rush,** `--scale 0.09`, seed 98: small accounts that were refused for the load | none | none |
| Their wait: median; p99 | 7.9; 18.2 s | 30 s |
| Lost, of 108,000 | **103,** where the second answer had 4 | 10 |
| Most CPU that a host took from an operator's machine | 12% | |
| **24,000 stock clients in ten seconds,** at operators of 16 cores, seed 97: lost | **none** | none |
| The wait: median; p99 | 7.9; 16.0 s, where the second answer had 5.6; 11.7 | |
| Most CPU that a host took from an operator's machine | 30% | |

The 103 had 99 names on average, and their orders expired with the two-minute batches. Most seem to be providers'. We did not find why more expire than before.
With the final runs for [the rate](the-rate-with-two-out.md#the-answers-for-the-final-code) and for one URL, all this took 228 core-hours.
