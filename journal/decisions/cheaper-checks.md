# Cheaper checks

After [cpu.md](../superseded/cpu.md), `clean-http.toml` was 18% short of its target and `mass-reissue.toml` 20%. These changes came from `perf`, which
shows the kernel's side of each call too. All figures are from one 32-core AMD EPYC machine that was busy with other work. Runs by turns
differed more than the changes did, so the variants of `BenchmarkScenario` were started together, and met the same machine.

## Refusing cost more than accepting

An operator that was offered more than it could validate spent 48% of its CPU at the front door, and 29% on validation. The door decoded each
call, checked its keys and signatures and packed a parcel, and only then heard from the node that the operators were busy. The client
tried the other six doors, and came back. The door now asks first, and again every 64 requests.

The mass-reissue mix, cut to three 20 s batches of 60,000 good requests, with one core an operator, by turns. Other work took part of those
cores, so the load average, at the start and the end, says how overloaded a run was. Every run broke the scenario's bounds.

| | Load | Issued, of 180,000 | Refused | Good requests rejected | Issued per CPU-second |
|---|---|---|---|---|---|
| Before | 147, 86 | 114,009 | 63,825 | 2,166 | 1,621 |
| After (7e87e14) | 86, 103 | 123,927 | 56,073 | 0 | 2,343 |
| Before | 20, 18 | 180,000 | 0 | 0 | 3,065 |
| After | 18, 74 | 148,902 | 31,098 | 0 | 2,592 |
| Before | 74, 50 | 83,864 | 94,182 | 1,954 | 1,241 |
| After | 50, 37 | 168,073 | 11,927 | 0 | 2,502 |

The third run had its cores to itself and refused nothing, so it says nothing of refusals. For equal conditions, both versions were then
run at once on the same seven cores, three times, with 50,000 a batch:

| | Issued, of 150,000 | Good requests rejected | Issued per CPU-second |
|---|---|---|---|
| Before | 51,702, 55,649, 53,273 | 107, 104, 2 | 1,146, 1,207, 1,152 |
| After | 83,262, 87,151, 85,334 | 0, 0, 0 | 1,797, 1,872, 1,881 |

The price: while it is closed, a door says "try later" to a malformed request too.

## The steps of a check

CPU in µs for each request, of the validator and of the lab's sites. Each row includes those above it.

| | Clean: validator | Sites | Mass-reissue: validator | Sites |
|---|---|---|---|---|
| Before | 181, 182, 172 | 189, 188, 185 | 293, 311 | 194, 197 |
| The lab's denials have an SOA record | 172, 175, 161 | 184, 175, 176 | | |
| `net.Dialer`, with ports shared and ACKs delayed (2280d1f) | 169, 171, 163 | 163, 164, 160 | 272, 287 | 177, 181 |
| Queries in trains, replies in batches | 174, 168, 159 | 151, 158, 157 | 266, 270 | 178, 176 |
| Our own dial (db728c0) | 157, 154, 145 | 160, 163, 155 | 242, 256 | 177, 181 |

The load average was 36 to 43. The mass-reissue runs were short of CPU: their p99 delay was 9 to 14 s.

- **The SOA record is no gain of the product's.** A real resolver sends one. Without it a denial has no TTL, so in the lab the top-level domain's
  CAA records were asked for with every name.
- **`Dialer.DialTCP` binds even with no source address.** So without `source_address`, each connection took a port of its own, of about 28,000.
- **Delayed ACKs** (`TCP_QUICKACK` off) let the handshake's last ACK ride on the request. On loopback the saving shows mostly at the sites.
- **Trains.** A name's A, AAAA and CAA queries have one length, and its parent's is shorter, which is the shape that `UDP_SEGMENT` takes. The
  resolver gets ordinary datagrams. The gain is 2 to 6% on the mix, and none that shows on the clean load.
- **Our own dial** is the largest step, 5 to 10%, for 90 lines that only Linux uses. `net.Dialer` asks for both addresses and sets an option that
  a check has no use for, and needed two more contexts. The losing version is in 2280d1f.

Two later changes were each measured against the code just before them:

| | Before | After |
|---|---|---|
| Port 80 of the lab without `http.Server`: the sites, clean, load 170 | 159, 159 | 140, 142 |
| Observations encoded together, and no map for a lone task: the validator, clean, load 60 to 70 | 162, 163, 174, 177 | 158, 156, 168, 172 |
| The same, on the mix | 241, 239 | 235, 235 |

## The whole operator

Issued per CPU-second of the busiest operator. Every run issued all, with no violation.

| | Before (b876c56) | After |
|---|---|---|
| One batch of `clean-http.toml`, by turns, load 37 to 45 (after: a5172ba) | 3,504, 3,489, 3,304 | 3,706, 3,477, 3,654 |
| Four operators, 2,000 requests a second, both at once, load 89 to 110 (after: 7e87e14) | 2,943, 2,896, 2,890 | 3,271, 3,419, 3,190 |

That is between nothing and 18%, and includes the SOA record. These do not show that the target is met: the old code passes it here too, and gave
2,388 to 2,509 on the same machine when it was idle.

What is left, in a profile of the clean load at db728c0: the visit 28%, mostly in the kernel; owners' signatures 24%; lookups
12%; Go's scheduler and monitor 11%; the node's loop 6%; the door without signatures 5%.

## Tried or weighed, and not kept

Ed25519, in µs a signature, for twelve under different keys, which is what a parcel of the clean load has. Three runs each:

| | | Accepts |
|---|---|---|
| `crypto/ed25519` | 47, 47, 49 | |
| curve25519-voi, one by one | 31, 30, 31 | the same, by its option |
| curve25519-voi, as a batch | 22, 22, 23 | more: batches need the cofactored equation |
| ed25519consensus v0.2.0, as a batch | 28, 28, 30 | more, likewise |

Half of the clean load's accounts are Ed25519, so the best saves about 4% of an operator, and the one that accepts the same signatures 3%. A batch
would have operators accept proofs that the checker, or anyone's standard library, refuses. And curve25519-voi's newest version is an untagged commit of
2023. That is too little for a second implementation of the check that says who asked for a certificate.

| Idea | Why not |
|---|---|
| A timer slack of 1 ms, so that the runtime's monitor wakes less | The benchmark gained 4 to 8%, but a whole operator nothing: 3,213, 3,268 and 3,271 per CPU-second, against 3,271, 3,419 and 3,190 without. Not tried on an idle machine. It needs no code: systemd has `TimerSlackNSec`. |
| Keeping connections to busy hosts open | Not built. On a shared host, one tenant's surplus bytes would be read as the answer for the next name. |
| Queries pipelined over TCP | Not built. Silent names would hold whatever places a resolver allows each connection, and the gain would be the lab's resolver's, not a real one's. |
| Not validating what five others have passed | Not built. It is put last already, and to drop it would leave certificates with no spare validator. |

## On an idle machine

43e5f88 and a27e8a3 by turns, on an idle 32-core machine. Each has its own lab, so the SOA record is part of the gain. Every run issued all, with no violation.

| | Before | After |
|---|---|---|
| `clean-http`, issued per CPU-second | 2,343, 2,475, 2,429 | 2,764, 2,773, 2,803 |
| `clean-acme`, likewise | 720, 747, 751 | 838, 860, 863 |
| `clean-acme`, order to acknowledgement, p99 | 2.1, 1.6, 1.6 s | 0.26, 0.25, 0.25 s |
| `full-batch`, issued per CPU-second | 1,743, 1,775, 1,795 | 1,971, 1,978, 1,949 |
| `full-batch`, worst close to publication | 0.29, 0.17, 0.15 s | 0.16, 0.17, 0.21 s |

The time to publish did not change. Both targets of cost, 3,000 and 1,100, are missed. The busy machine had shown them met.

On seven 8-core machines at 7bfd3e2, one run of the `mass-reissue` mix had 60 s batches of 598,375, 672,003, 671,647, 672,018 and 719,171 entries,
published 0.27 to 0.69 s after their closes, with a tenth to a fifth of the CPU idle. No good request had failed when it was stopped,
with 49,000 requests still to be settled. That is 11,200 a second for four minutes, and the target asks for fifteen.
