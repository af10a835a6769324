# The baseline

The tag `baseline` is 88572d30aed4fa74392203df2a30141d0d88086d. Speed work is measured against it.

## `scenarios/full-batch.toml`

One otherwise idle 32-core AMD EPYC machine, 3 cores an operator, with the sites and the load on the same machine. The baseline and
04c6994 ran by turns, three times each, each with its own lab and both with the later commit's scenario file:

```sh
go build -o bin/ ./cmd/... && bin/lantern-lab run scenarios/full-batch.toml --report report.json
```

That file offers 250,500 good requests a batch, where the tag's offers 250,000. The bound is 250,000 entries in both. With exactly
that many offered, one request that slipped to the next batch would fail the run, though `on_time` allows 250. None slipped here.

All six runs issued 751,500 and rejected 39,552, with no violation and nothing deferred, refused, wrongly rejected or unusable.

| Each run, in order | `baseline` | 04c6994 |
|---|---|---|
| Close to publication, worst batch | 0.600, 0.370, 0.348 s | 0.156, 0.144, 0.140 s |
| Close to usable, worst batch | 0.716, 0.514, 0.493 s | 0.270, 0.270, 0.232 s |
| Close until an observer has hashed every entry | 1.06, 0.79, 0.79 s | 0.47, 0.42, 0.48 s |
| Close until the last owner has its certificate | 7.2, 6.4, 6.5 s | 5.0, 4.1, 4.5 s |
| Acknowledgement, p99 | 0.114, 0.095, 0.094 s | 0.147, 0.146, 0.150 s |
| Issued per CPU-second of the busiest operator | 1,667, 1,673, 1,662 | 1,784, 1,808, 1,783 |
| Peak memory | 1,030, 1,028, 1,061 MiB | 1,036, 997, 995 MiB |

Acknowledgement is slower on purpose: see [parcel-size.md](parcel-size.md). Memory was over 1 GiB in one later run, and
[cpu.md](cpu.md) has the change that followed. [close.md](close.md) explains the faster close.

## Beside the peer

bwesterb/mtc 36baf0c was not available on the idle machine. It ran by turns with 04c6994 on a second one of the same kind, which was
busy with other work (load average 28 to 53). It issues a queued batch of 250,000 on 3 cores.

| In order | Time | Until usable | Peak memory |
|---|---|---|---|
| Peer | 7.44 s | | 176 MiB |
| `full-batch-two-down.toml`, worst batch | 0.564 s | 0.564 s | 1,043 MiB |
| Peer, twice | 5.74, 5.97 s | | 168, 172 MiB |
| `full-batch.toml`, worst batch | 0.133 s | 0.650 s | 1,004 MiB |
| Peer | 5.71 s | | 168 MiB |

Both of our runs issued all 751,500, with no violation and none deferred. The peer's best time on record is 4.7 s, which is 30 times our
worst on the idle machine. The run with two down is only 8 times faster than that; its other two batches took 0.17 s. The peer starts its
work at the close, and we do most of ours before it.

## Other figures

All are from the busy machine.

**Verifying a certificate**, nine times each by turns: 4.0 to 4.8 µs (median 4.3) for `BenchmarkVerify`, and 11.1 to 13.6 µs (median 12.0) for the peer.

**The size of the cluster.** Two batches of 30,000 clean requests, a period of 30 s, 2 cores an operator, one run each, no violation:

| Operators | Worst publication, and usable | Acknowledgement, p99 | Issued per CPU-second | Peak memory |
|---|---|---|---|---|
| 4 | 0.050 s | 0.105 s | 2,625 | 225 MiB |
| 7 | 0.040 s | 0.105 s | 2,649 | 220 MiB |
| 13 | 0.043 s | 0.103 s | 2,439 | 274 MiB |

**Commands**, against `lantern-lab up` with three certificates in its log; medians of three. `evidence` was not timed.

| Time | Commands |
|---|---|
| 9 to 14 ms | `inspect`, `policy`, `heads`, `observations`, `keygen`, `init` |
| 20 to 33 ms | `status`, `rebuild`, `watch`, `export`, `doctor`, `verify`, `audit` |
| 5.0 s | `request`, which waits for the next close of a 5 s period |
