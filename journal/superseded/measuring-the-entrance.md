# Measuring the entrance and the scouts

[Performance](figures-before-slices.md) has the figures. [The runs before these](../decisions/measuring-the-line-and-workers.md) have the release's `acme-hour`, and the native rate with workers.

| Run | Seed | Changed from the scenario | Machines for owners |
|---|---|---|---|
| `acme-hour` | 3 | | 6 of 4 cores |
| `acme-reissue`, four workers | 21 | `load.sizes=[216000]`, `load.batches=5`, `load.stop_after="80s"` | 5 of 8 cores |
| `hard-day`, in turn | 72 | `--scale 0.25`, two cores, 5,000 files, one batch, no brownouts, `load.stop_after="20s"` | the same one |
| `acme-reissue`, in turn | 73 | one core, 5,000 files, two batches of 40 s and 48,000, `load.stop_after="25s"` | the same one |
| `clean-http` and `clean-acme`, in turn | 74 | two batches of 12 s, of 40,000 and 12,000 | the same one |

The first two runs in turn used `lantern-lab node` on eight loopback addresses, with five processes for the owners. One process has too few files for the waiting clients, and then measures itself.

## `acme-hour`

Losses fell from 24,842 to 6,364, and none now comes after a receipt. What is left has the old cause in a milder form. By 1,100 s the busiest door had answered 539,000 polls of orders where it had been 1,441,000, and its
machine was still over 90% busy: 1.5 cores for the operator on average, and the rest for its sites and its network. The entrance then did what it is for, and refused 29,740 new orders, good and bad, so that those under way could end.
The burst itself cost that door about 1,800.

At half size on one machine, where a packet is cheap, the same door had refused nobody. So we would next make the crowd's packets fewer, or tell operators with many owners to add a worker.

Of the 1.1 s to publication at that door, 0.53 s was the tally. With four workers and as large a batch it took under 0.1 s, so the door's full machine probably costs the target too.

## `acme-reissue`

We offered 3,600 a second, where 2,800 had been held, and got no clean answer. Two things were wrong with the run, and there was no second.

- The busiest door's 8 GiB were nearly full after five minutes, at about 5 kB for each order in the consortium. It said so, slowed itself, stopped taking certificates, and went on signing.
- The lab reported that it had held owners up 1.2 million times, for up to 18 s.

Over 10,000 orders expired. That is about the number of orders of ten names or more whose clients take them one by one, so a name probably took several seconds.
63 good requests were rejected, and we lost the report that had their causes. Half a percent of these sites lie to two operators, and such an order fails if one more cannot store its evidence. That is a guess.

## The seeds

100,200 new seeds of `sim --amend`, from 3000001, passed at 2dcd140.
