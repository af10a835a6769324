# Measuring format 2

The runs behind [performance.md](../../docs/design/performance.md), and those before them. All of the final ones are of f7b8d2e.

## What the earlier runs on separate machines changed

One machine hid each of these.

| Commit | Run | Found | Then |
|---|---|---|---|
| a205b12 | `hard-day` | 2,532 MiB. One waiting check kept its whole parcel alive, and noes took 200 MB | Requests are copied out; a no takes 16 bytes. 1,910 MiB at 0054544 |
| a205b12 | `mass-reissue` at 11,200 a second | 2 good requests rejected, a signature 19.6 s late; a fifth of the door's CPU tested moduli of requests that it then refused | Room is reserved before screening, and the test runs only before a yes |
| a205b12 | `acme-headline` | A batch 52 s late: a review of waiting orders held a lock that the node's loop took | Fixed in 54487f1 |
| 0054544 | `mass-reissue` at 7,840 a second | Batches fell from 415,000 to 190,000 while a door refused 110,000 resends a second | Not fixed. The final run is at 5,040 |
| 5db2802 | `flood` | Returning owners' p99 was 20 s, and the longest 23 s: just the longest wait that a door could name | We capped that wait, and were wrong: 19 s afterwards. The cause is not found. On one machine it was 1.3 s |
| 5db2802 | `door-and-leader-die` | The leader was never killed: in batch 0 it is the door, which was already dead | Both die in batch 1, and the p99 went from 2.9 to 5.4 s |

The cap on the wait stays, since at the real period it was a quarter of an hour. It may have a price: `overload` issued 293,000 before it and
245,000 after, on different machines and seeds.

Simulated closes promised about 1.5 s under two equivocating liars, and `traitor` gave 1.94 s with 170,000 a batch on 3 cores (a205b12), but 3.45 s with
250,000. The simulator charges nothing for fetching a fork and tallying a second cut, which is the likely difference.

## Against the baseline

40,000 clean requests in each of two 15 s batches, each commit with its own lab, three runs in turn on an idle machine:

| | 88572d3 | f7b8d2e |
|---|---|---|
| Worst publication | 0.202, 0.100, 0.123 s | 0.075, 0.053, 0.055 s |
| Issued per CPU-second | 1,670, 1,741, 1,709 | 2,338, 2,458, 2,359 |
| Peak memory | 202, 198, 203 MiB | 369, 364, 366 MiB |

Against the release, `clean-http` was published in 0.074, 0.044 and 0.044 s, where the release took 0.104, 0.039 and 0.045.

## The final runs

Cores of each operator's machine, the scenario, and its flags. Three ACME runs at a quarter of full size are left out: the owners' machines could
not keep up, and they were stopped before their reports. So was `acme-headline` at full size. One of the three had a close of 3.3 s, with all seven healthy.

```
8 hard-day --seed 51 --set load.batches=3
8 hard-day --seed 51 --set load.batches=3 --lantern release/lantern --lab release/lantern-lab
8 acme-headline --seed 52 --set load.batches=2 --set 'brownout=[]'
8 mass-reissue --seed 53 --set load.batches=9 --scale 0.45
8 mass-reissue --seed 53 --set load.batches=9 --scale 0.45 --lantern release/lantern --lab release/lantern-lab
4 overload --seed 54
4 flood --seed 55
4 door-and-leader-die --seed 56
4 one-dies --seed 57 --set load.batches=3
4 real-hour --seed 58 --unbound deploy/unbound.conf --set 'consortium.period="120s"' --set 'load.sizes=[5567]' --set load.batches=3 --set 'load.burst=[{size=2767,over="10s"}]' --set 'brownout=[{batch=1,at="40s",for="15s",loss=0.5,delay="500ms",name_servers=[1]}]'
4 revoke --seed 59 --set consortium.history_entries=10000 --set 'consortium.period="90s"' --set 'load.sizes=[250000]'
4 quorum-lost --seed 60 --set 'load.sizes=[120000]'
4 traitor --seed 61 --set 'consortium.period="70s"'
4 hard-day --seed 62 --scale 0.3 --set load.batches=3
8 hard-day --seed 81 --set load.batches=2 --set 'brownout=[{batch=1,at="40s",for="15s",loss=0.5,delay="500ms",name_servers=[1]}]'
4 acme-headline --seed 83 --scale 0.03 --set load.batches=6 --set 'consortium.period="60s"' --set 'brownout=[]' --set 'load.retry_for="60s"' --set 'load.host_limits=[]'
4 acme-headline --seed 83 --scale 0.03 --set load.batches=6 --set 'consortium.period="60s"' --set 'brownout=[]' --set 'load.retry_for="60s"' --set 'load.host_limits=[]' --set 'event=[]'
4 acme-withholders --seed 84 --scale 0.03 --set load.batches=6 --set 'consortium.period="60s"' --set 'brownout=[]' --set 'load.retry_for="60s"' --set 'load.host_limits=[]'
```

`quorum-lost` issued all 720,000 good requests. Its judge could not reach one machine to compare some of the reasons, and so failed the run.
