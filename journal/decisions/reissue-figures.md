# Measuring a reissue

The target is 1,500 certificates a second for an hour, with two operators out for ten minutes. This file has the runs, in the order in which they were made. Times are in seconds. A list such as 4.6, 4.3, 4.5 has one figure for each run.

## On 32 cores

The machine was a virtual AMD EPYC with nothing else on it. All operators, sites and owners shared it, through `scenarios/spread.sh`. Two commits ran in turn, three times each. The older is always 3a30c05f, from before the work on scale. These runs ended 3 to 10 s after their last request, so each left some orders unfinished, and none can show that no owner is lost.

**`reissue.toml` at 698 a second,** which is 0.45 of its rate, with `--length 54s --scale 0.45 --workers 1 --set consortium.cores=8`. Two operators were out for 20 s.

| | 3a30c05f | f70f0f99 |
|---|---|---|
| Issued, of 37,666 | 7,825, 10,080, 13,473 | 37,319, 37,356, 37,278 |
| A second, while two were out | 178, 238, 174 | 581, 556, 556 |
| Small accounts' median wait | most had none by the end | 4.8, 4.9, 4.6 |
| Owners lost to a 503 at finalize | 674, 509, 137 | 0, 1, 0 |
| The core's peak memory, in MiB | 757, 888, 792 | 639, 662, 639 |
| CPU-seconds of the whole machine | 1,701, 1,680, 1,678 | 1,611, 1,582, 1,596 |

**The burst of `acme-hour.toml`,** 25,000 good orders and as many bad in 20 s, in a run of 44 s with one slow operator.

| | 3a30c05f | fa35a8b9 |
|---|---|---|
| Issued in 49 s, of 34,200 | 19,807, 20,952, 23,993 | 26,468, 27,266, 28,833 |
| Owners lost to a 503 at finalize | 487, 721, 194 | 3, 2, 1 |
| Peak memory, in MiB | 849, 871, 840 | 916, 898, 933 |

Both filled the machine. In two of the newer runs almost nothing was issued for 7 to 11 s.

**`seconds-two-dead.toml`** at its full rate took about 17 cores at ad7e3ae5, and met its bounds on waiting. It needs no more machines.

## The questions for more machines

1. **Do operators of 16 cores issue 1,500 a second, also while two are out for ten minutes, and do those two catch up under that load?** Under half of that rate takes about 29 of the 32 cores. The machines to be had have eight cores, so the least that answers it is two for each operator, and three for the owners, who should need about ten cores with their audit: 136 cores.
2. **Does `acme-hour.toml` lose a good owner when each operator has four cores of its own?** On 32 cores its burst lost one to three, but there the operators and the lab took each other's CPU. The least is seven machines of four cores, and two of eight for the owners, whose burst takes about eight: 44 cores.

## On separate machines

Both ran once, at a85e941d, on virtual AMD EPYC machines with 4 GiB for each core. Their traffic went through tunnels that took some of their CPU, and such machines differ in speed by up to two times. Each operator's sites, and the relays that gave the links their delays, ran on its own machines. Every machine had `tcp_tw_reuse` set, and the ports from 17,000 to 65,000.

### The reissue

**The first attempt was stopped after five minutes.** Three machines were too few for the owners: two were full, and the doors had handed out about 407,000 certificates of the 480,000 due. They had also answered 39 calls with `serverInternal`. The guess of ten cores was wrong. With six machines the owners took about 15, and about 25 with the tunnels and the kernel.

The second lasted 25 minutes, which was all the time that was left. The outage kept its ten minutes, across the close. Each operator had its core and one worker on one machine, and two workers on another. Each of the two had sites of its own, so the host that throttles allowed twice its rate.

```sh
lantern-lab node scenarios/reissue.toml --length 25m --distance --workers 3 --processes 2 \
  --set consortium.cores=8 --set 'load.drain="150s"' \
  --set 'event=[{action="partition",operators=[3],when="close",at="-12m",for="24m"},{action="power-cut",operators=[1],with_workers=true,when="close",at="-12m",for="24m"}]' \
  --operators "$cores" --sites "$cores" --worker-hosts "$workers" --load "$owners" --here "$host" --start "$start" --dir out
```

| | |
|---|---|
| Issued | 2,318,628 of 2,325,000 |
| A second: after the first minute; in the outage | 1,545; 1,548 |
| In each 125 s | 1,492, 1,547, 1,553, 1,481, 1,607, 1,557, 1,555, 1,550, 1,447, 1,613, 1,549, 1,543 |
| Lost | 6,372: 503 at newOrder 5,698, at newAccount 575, and at finalize 69; 25 at their challenges; and 5 whose clients ran out of polls after `processing`, which is `P4/unsettled` |
| Good orders that became invalid before they were acknowledged | 658 |
| Small accounts' wait: median; p99 | 4.2; 31.1 |
| Providers' | 4.2; 26.8 |
| All owners' at sound doors | 4.1; 9.8 |
| Finalize to certificate there | 2.1; 3.4 |
| Held back, other than providers before their orders | 6,462 answers of 503 |
| Catching up: after the power cut; after the partition | 47; 41 |
| Close to publication, of 1,156,657 entries, with two out | 0.92 |
| Peak memory: a core; a worker | 2,468 MiB; 537 MiB |
| The busiest operator's CPU-seconds: its core; its workers | 2,856; 7,249, which is 6.7 cores in all |
| Bytes of disk for a certificate | 2,733: `recent` 935, `requests` 885, `observations` 380, `wal` 211, orders 179, accounts 79, log and names 64. Its key is about 555 of them |
| The longest that the lab was late | 0.6 |

So the rate holds, and both catch up, but the run fails its bounds. The report's examples of a 503 at newOrder and newAccount are from the two doors that had come back, and say that they are catching up. An owner moves its client only until 30 s after a fault, and they needed 41 and 47. That rule was left as it is.

One core's memory was 1,147 MiB after a minute, 2,004 after eleven and 2,465 after eighteen. This run does not show that it stays within 4 GiB for a batch of 5.4 million. The lab's own processes stayed under 2 GiB whenever they were looked at, but those of the sites also grew.

### `acme-hour.toml`

It ran unchanged, with `--distance --processes 4`.

| | |
|---|---|
| Issued | 249,237 of 250,000 |
| Lost to a 503 at finalize | 761. The doors gave 1,075 such answers in the first minute, and two after it |
| Lost otherwise | Two slow sites. One was still at its challenges. The other's order had said `processing`, and its client ran out of polls, which is `P4/unsettled` |
| The wait: median; p99 | 5.9; 63 |
| Finalize to certificate: median; p99 | 1.8; 9.3 |
| Close to publication, of 249,999 entries | 0.39 |
| Peak memory | 1,075 MiB |
| The longest that the lab was late | 0.8 |

So the answer is yes: it loses 763, where 7b43e8ed lost 5,760. The log had an entry for nearly every one of them, since the door went on after its 503. [The cause is suspected](a-door-in-a-burst.md#the-burst).

## More on 32 cores

**`seconds.toml` and `seconds-two-dead.toml`** ran at their full rate, with `--length 50s --set consortium.cores=4 --set 'load.drain="18s"'`. Ten minutes were not run. In the second the machine's host was busy: it kept the cores waiting for 505, 247 and 114 s in the older runs, and 238, 124 and 200 s in the newer.

| `seconds` | 3a30c05f | c5a58945 |
|---|---|---|
| The wait: median | 4.38, 4.38, 4.34 | 3.32, 3.32, 3.35 |
| Its p99 | 13.2, 13.1, 13.1 | 11.9, 11.9, 12.1 |
| Finalize to certificate: median | 2.14, 2.12, 2.10 | 1.59, 1.59, 1.62 |
| Its p99 | 3.49, 3.16, 3.35 | 2.46, 2.32, 2.75 |
| Close to publication | 0.45, 0.41, 0.41 | 0.42, 0.40, 0.40 |
| Unfinished at the end, of 20,000 | 37, 39, 40 | 34, 33, 34, with 60 names on average |
| Peak memory, in MiB | 832, 831, 821 | 715, 726, 732 |

| `seconds-two-dead` | 3a30c05f | a85e941d |
|---|---|---|
| The wait at sound doors: median | never, 7.4, 6.3 | 4.5, 3.7, 3.9 |
| Its p99 | never, 17.7, 15.4 | 16.8, 12.7, 12.8 |
| Finalize to certificate: p99 | 20.1, 8.5, 4.2 | 5.7, 3.6, 3.9 |
| With no certificate at the end, of 20,000 | 13,148, 156, 92 | 121, 61, 53 |
| Of those, lost to a 503 at finalize | 1,046, 1, 1 | 12, 1, 1 |
| Of those, `P4/unsettled` | 223, 69, 19 | 8, 1, 1 |

All twelve runs failed their bound of no loss.

**CPU for a certificate** is that of all seven operators, in µs. The three scenarios ran side by side on 10, 12 and 10 cores, with `--set consortium.cores=2 --set 'consortium.period="20s"' --set 'load.spread=[0,0.85]'`, and 7,500 orders or 15,000 native requests. The old lab had [a patch for TLS](../experiments/tls-in-the-lab-of-7b43e8ed.patch). None was lost.

| | 7b43e8ed | a85e941d | Ratio of medians |
|---|---|---|---|
| `clean-acme` | 13,064, 11,401, 11,489 | 10,376, 10,200, 10,216 | 0.89 |
| The same with TLS | 14,661, 12,875, 12,940 | 11,225, 11,203, 11,208 | 0.87 |
| `clean-http` | 6,065, 5,293, 5,348 | 5,758, 5,728, 5,787 | 1.08 |

At 3a30c05f the ratios were 1.03, 0.98 and 1.18. Runs this short include the operators' start, and most orders are an account's first at their door.

## Finding limits with few cores

Eleven cores carried only a tenth of the reissue, so each limit was tried by itself at its full size.

| Run | Found |
|---|---|
| One name, P-256 and no TLS, at 1,000 a second on 32 cores | A door that is cut off held every new owner for 20 s |
| One door with all the orders, and two operators dead | [A limit of 230 a second](../bugs/workers/a-passed-key-was-tested-again.md). With the fix it issued all of 418 a second |
| Four operators and ten names in each order, for 4,000 names a second | No limit in validation |

## Whole runs on one machine

Both files ran unchanged on 32 cores, through `scenarios/spread.sh` with six processes of owners, beside builds and tests.

### `acme-hour.toml`, at 8ae4f6ed

| | |
|---|---|
| Issued | 249,999 of 250,000 |
| Good orders that became invalid | 0 of 224,937 |
| The wait: median; p99 | 5.6; 69 |
| Finalize to certificate: median; p99; longest | 1.7; 3.8; 20.6 |
| Close to publication, of 249,998 entries | 0.37 |
| Peak memory | 1,063 MiB |
| The longest that the lab was late | 3.0 |

It fails `failed`, `on_time`, `memory_mib` and `held_up`.

**The one owner** had 100 names on a slow site, and a client that takes them one by one. Its door's store showed 69 valid names in twelve minutes, none of which took over 21 s. It was still going when the run stopped.

**The death beside a slow operator lost nobody.** One door answered seven finalizes with 503, and their owners all got certificates. By reading, they had moved there from the dead door.

**Memory.** The busiest core's live heap was 314 MB after two minutes, 407 after fourteen and about 440 after eighteen. Two thirds of the growth was the cache of bundles, which stops at 96 MiB, and the ledger's recent entries, which stop at 2^19.
Mapped files grew from 69 to 135 MiB. The collector's aim of 880 MiB leaves too little for them. No lower aim was tried.

**The burst.** Slices never paused for over 3 s in it. But finalizes that began 12 s into it took 10 to 20 s, by their door.
In a smaller burst, four of six stacks of the core's tasks waited for a read lock on the accounts' cache. An endorser takes a door's requests one after another, and each such wait costs a trip through a long run queue.
So a build examined 64 at once. It ran twice beside a nearby commit, each on four cores, with 0.15 of the burst. Finalize's p99 was 10.4 against 14.3 s, and then 16.8 against 16.5. It was not kept.

### `acme-hour.toml`, at c1c5f990

The collector's aim was now 768 MiB. The machine's load average reached 104.

| | |
|---|---|
| Issued | 249,999 of 250,000 |
| Good orders that became invalid | 0 of 224,937 |
| The wait: median; p99 | 6.0; 59 |
| Finalize to certificate: median; p99; longest | 1.7; 14.3; 17.8 |
| Close to publication, of 249,998 entries | 0.38 |
| Peak memory | 1,021 MiB |
| The longest that the lab was late | 2.9 |

It fails `failed`, `on_time` and `held_up`. The one owner again had 100 names on a slow site, and was still at its challenges when the run stopped. Its door's store was not read this time.

The lower aim saved 42 MiB. Finalize's p99 rose from 3.8 s. One run cannot tell whether the collector, another fix or the busy machine did that.

### `seconds-two-dead.toml`

This run is no measure of the target. It had about 18 cores, since other work took the rest, and it overlapped the end of the first. It was stopped two minutes after its load.
The build was 8ae4f6ed with [a smaller backlog](../bugs/acme/a-slow-door-readied-too-many.md) and three other fixes.

Of a tenth of the good owners, which the record has, 47% got no acknowledgement. The losses began in the second minute, before the deaths.

| Last error, in that tenth | Owners |
|---|---|
| 503 at newOrder, since the line was too long | 5,498 |
| A dial timed out, or a connection was reset | about 3,700 |
| The lab had no free port | about 650 |
| A call timed out | about 600 |
| 503 at finalize, with no seal | 146 |

The busiest door spent a quarter of its CPU on TLS handshakes, and finalized under ten orders a second just after the deaths. So the fall in a lasting overload is not cured.
The run led to [one fix](../bugs/acme/unsealed-orders-kept-the-lines-room.md).

### `seconds-two-dead.toml` again, at 3ac91a1a

This time it had the machine to itself during the load, and left about a third of it idle.

| | |
|---|---|
| Issued | 239,998 of 240,000. None was refused, and 45,466 moved from a dead door |
| Good orders that became invalid | 0 of 216,303 |
| The wait at sound doors: median; p99 | 3.7; 22.4 |
| Finalize to certificate: median; p99; longest | 1.8; 3.1; 5.4 |
| Close to publication, of 117,871 entries | 0.52 |
| Peak memory | 1,412 MiB, at the door that took the dead ones' owners |
| The longest that the lab was late | 7.1 |

It meets its bounds on waiting, and fails `failed` and `held_up`. In the recorded tenth, every wait of over 40 s for up to ten prompt names began in the minute of the deaths. One finalize took 79 s, which was not traced.

**The two owners** are of one kind, and so is that of `acme-hour`: 100 names on a slow site, and a client that takes them one by one. Their doors' stores show this.

| Method | Valid names | Took | For a name: median; longest | From the last to the run's end |
|---|---|---|---|---|
| dns-01 | 94 | 1,084 | 11; 21 | 5 |
| http-01 | 84 | 938 | 11; 21 | 8 |

Such a site draws a delay for each name and operator. The slowest of five takes 10.6 s on average, and all five are needed. So the site alone takes 18 minutes, and the run ends 15 minutes after its load.
Neither order had stalled, and nothing was changed for them. The file can meet `failed = 0` only if no such owner comes in its last four minutes.

That also explains the unfinished orders of the short runs above, which had 60 names on average and 18 s to finish.
The reissue's 658 invalid orders did not come again, in either whole run. But neither has an operator that comes back, and the reissue has not been repeated.

### `acme-hour.toml --scale 0.05 --seed 7`, at a period of two minutes

That loses 110 of 12,500 good owners, 109 of them at a challenge. The scale cuts the throttling host to a twentieth of its rate, while the short period leaves half of the load's. So that host gets ten times its share, and an order has only minutes to wait.
One of two invalid orders was read: the host had answered 429 to three operators.

With that host's limit set to ten times as much, one owner was lost. It took 100 names one by one, and its order expired. Each form ran once.
