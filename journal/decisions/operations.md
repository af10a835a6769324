# Operating it by hand

**Problem.** The lab starts operators from files that it writes itself, so it cannot show that a person can.

**Method.** Seven network namespaces on one machine, each with its own unbound (`deploy/unbound.conf`, plus a stub and a
trust anchor for a signed `test` zone in nsd), the example configuration, TLS on port 443, and an unprivileged user. The
binaries came from a release archive. The period was 4 s. The load was 30 loops of `lantern request` against nginx.

| Runbook | Result | Requests issued, failed |
|---|---|---|
| Rolling restart | Each stop took 1.1 to 1.5 s, and each was `ok` 0.2 to 0.6 s after its start | 240, 0 |
| Upgrade, to a release six minutes younger | `ok` in 0.2 to 0.7 s | 360, 0 |
| Lost disk, then a restored backup | `ok` in 2.3 s and in 0.6 s; all seven passed `lantern audit` | 150, 0 |
| Full disk (a real 64 MiB file system), with a restart while full | Rejoined by itself once there was room | 210, 0 |
| Three down for 14 s, and the fifth back on an empty disk | `ok` in 0.7 s; the four overdue batches followed in order | 210, 0 |
| Resolver stopped | No verdict from that operator, and no false no | 120, 0 |
| Four bytes changed in `wal/` | Refused to start; `ok` in 2.4 s after `lantern init`. Replacing only `wal/` took 0.4 s | |
| Four bytes changed in a batch file | Right bytes from the cache; after a restart, found and fetched again | |
| Another policy; a loose key; a second process | Each refused, with its cause | |

A wrong clock and a liar need the lab, and are in `TestWatchingACluster`. The systemd units were checked only with
`systemd-analyze`, and never run under systemd.

## What got in the way

- **`lantern status` called an operator with a dead resolver `ok`,** and counted it as a spare. One with a full disk was
  `recovering` for ever, with no reason given. Health now has `failing`.
- **"No quorum: 0 operators are ready"** with four of them running was true and misleading. It now counts those waiting.
- **Evidence was a count.** A liar could raise the alarm about nobody, and an honest alarm named nobody. `lantern status`
  now fetches the proofs and checks them.
- **Damage in `wal/` cost the whole directory,** with its observations and accounts. The runbook now replaces one folder.
- Deleting the observations did not bring the full disk back within 30 s: at this load they were a few hundred KiB.
  Removing the filler did.
- **More than 32 calls at once to one peer stalled for good.** Go's HTTP/2 client, told to wait for a free stream, never
  woke up. A test with 160 concurrent calls found it. The calls now queue outside the client.

## Decisions

- **What is said of an operator is the median of the others' words.** A maximum lets one liar accuse anyone, and an
  operator's own word lets it hide.
- **The late-batch alert uses Prometheus's clock** and a timestamp, not an "overdue" gauge, which an operator with a slow
  clock would report as zero. It fires at five minutes, so that it comes before the promise is broken.
- **The doctor asks the admin listener whether the operator is running.** Trying the directory's lock could make a
  starting operator fail.

## Restart time

On separate machines, after a power cut with two batches of 250,000 in the write-ahead log, `node.Open` took 4 to 6.4 s.
It parsed every parcel on one core. A benchmark had the parcels of two such batches, in the page cache, on a busy
32-core machine; each figure is two runs.

| Cores | One at a time | On every core |
|---|---|---|
| 2 | 0.94, 0.97 s | 0.64, 0.57 s |
| 8 | 0.93, 0.87 s | 0.37, 0.39 s |

So parsing explains less than a second of it here. The rest is probably the cold disk, which was not measured.
`wal.Open` still read every file (0.3 s a GiB from the cache): see [restart.md](restart.md).
