# A restart and a rebuild with a full disk

## The question for more machines

**With 84 million live entries, their requests and 4 million accounts, how long does a restart take, how long the rebuild of an empty disk under load, and how long a mirror's copy?**
Seven operators need a disk each, and our one machine has 15 GB to spare for all. Its load average is over 100, so it cannot time anything either.

The least that answers it is a machine of four cores for each operator, and one for the owners. There are three runs, side by side: the reissue's mix before and after the changes below, and as many entries as fit after them.

## The answer

**At 200 orders a second a restart takes 1 to 3 s, and took 6 on a machine that had half of its CPU. A rebuild at full size would take 46 to 67 minutes, where it would have taken about four hours.** Neither ran at full size.
A machine had 24 GiB free, and an operator must leave 8, or it counts as short of disk and copies few accounts. So the largest run had half of the entries, with the smallest keys.

Each ran once, with 336 batches, 4 million accounts, 200 orders a second through the consortium's name, and operators 90 to 300 ms apart. They took about 52 core-hours.

| | The mix, before | The mix, after | Ed25519 keys, after |
|---|---|---|---|
| Entries; their requests; the log | 12.8 million; 11.5 GB; 0.8 GB | the same | 42 million; 10.4 GB; 2.5 GB |
| **From a start until it has recovered,** after a stop, with the kernel's cache dropped | 1.1 s | **6.1 s**. Its host took 45% of its CPU | 1.3 s |
| After a kill | 2.0 s | 2.4 s | 1.7 s |
| **With an empty disk,** until it votes and takes orders | 12 s | 12 s | 13 s |
| Until it has the public log | 20 s | 40 s | 40 s |
| Requests copied a second | 6,900 | 20,800 | 30,600 |
| Until it has them all | stopped at 23%, after 7 minutes | 10 minutes | 23 minutes |
| **At that pace, 84 million** | 3.4 hours | **67 minutes** | **46 minutes** |
| Until it has every account | stopped at 13%, so about an hour | stopped at 71% after 24 minutes | 28 minutes |
| Its memory, at most | | 876 MiB | 917 MiB |
| **A new mirror,** with no distance: time; memory | | 35 s; 65 MiB | 68 s; 67 MiB |

- **The target of an hour is not shown.** The mix's batches had 38,000 entries and not 250,000, and the copy pauses for a round trip at each, so its true pace is probably between the two columns. Requests and accounts are copied at the same time.
- **The rebuilt operator still called itself forgetful** when the last run ended, after 30 minutes. It had every account, but had yet to read four peers' feeds to their ends.
- **A restart does not grow with the history,** from 13 to 42 million. It does grow with the load of the last minute, which the write-ahead log has.
  After a power cut at 2,300 and 3,100 a second, [an operator](where-the-time-goes.md#the-long-runs-for-3334669e) took **5.5 and 9.7 s** just to open its stores and replay that, which misses the target. Which store took the time was not measured.
- **A mirror** copies about 600,000 entries a second on just over a core, so 84 million would take under three minutes.
- **What the history lacks:** observations, orders, and accounts' contacts, each of whose signatures a rebuilt operator checks. Its operators also begin with no cursors, so all seven read all feeds throughout, which a real consortium would not.
- **The owners who were lost** were 1,139 of 96,000, 3,685 of 300,000 and 970 of 360,000. The kill and the lost disk excuse 208, 303 and 264. Nearly all others got no answer at the directory, and those that we read came while the last operators were still writing their history.

## What was changed

| | Before | After |
|---|---|---|
| Requests | One page of 2 MiB in each round trip, since only that page showed where the next ended | Pages begin at multiples of 2,048, and one is asked of each peer at once |
| Accounts | 256 in each round trip. A feed that grew by over 1,000 a second could never be read to its end | 1,024, or 1 MiB |

- The pages in flight halve when one takes over half a second. With a fixed number, a link of 100 Mbit/s would have had every page asked for twice, and parcels would have waited behind them. That was reasoned, and not run.
- A liar that answers late can so hold the copy to its old pace. It can make the operator keep three pages where it kept one, and a question about accounts costs four times as much to answer.
- Larger pages were the other option. They take longer than the half second after which another peer is asked, and hold up the parcels on their stream.

What binds now is the round trip: the rebuilt operator's machine was 44% idle in the last run. Two pages from each peer at once would be the next step.

## How to repeat it

[`rebuild.toml`](../../scenarios/rebuild.toml) is the full size. Each machine writes its own history first, at about 250,000 entries a second, so leave time for that before `--start`. The runs had the commits "Give the lab a history with requests and accounts" and "Copy up to 1,024 accounts in a round trip".

```sh
scenarios/measure.py play --scenario scenarios/rebuild.toml --length 3600 --set consortium.history_entries=38000 \
  --bin bin --out out/$host --data /var/tmp/run --here $host --start $start --cores $seven --load $one
```
