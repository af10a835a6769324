# How long a parcel waits

A parcel costs six sends and a job at each operator, however few requests it has. A lane's record costs a signature, a sync, six sends
and six verifications. Waiting makes both fewer, and delays the receipt.

**How we knew.** At 70 requests a second and a period of 18 s, an operator used 18% of a core. Verifying peers' records was 18% of that,
the write-ahead log 13% and sending 12%. Validation was 12%.

Three settings were varied, by editing `linger` and the size test in internal/operator/submit.go and `pace.write` in internal/protocol/node/node.go at 58ba194.
The load was `clean-http.toml` cut to one batch of 33,000 in 10 s, about 500 requests a second at each front door. One idle 32-core machine, three
runs each. All issued every request, with no violation.

| Linger | Between records | Largest parcel | Issued per CPU-second | Acknowledgement, median run: p50, p99 |
|---|---|---|---|---|
| 5 ms | 10 ms | 256 | 1,766, 1,875, 1,900 | 17, 52 ms |
| 20 ms | 10 ms | 256 | 2,023, 2,046, 2,227 | 25, 70 ms |
| 20 ms | 20 ms | 256 | 2,077, 2,184, 2,287 | 32, 62 ms |
| **50 ms** | **50 ms** | 256 | 2,257, 2,476, 2,397 | 71, 117 ms |
| 200 ms | 100 ms | 256 | 2,374, 2,644, 2,580 | 191, 317 ms |
| 200 ms | 100 ms | 16 | 2,254, 2,487, 2,437 | 87, 146 ms |

The first row was the setting for periods up to 30 s, and the fifth is the setting for the real period of an hour.

**Chosen.** A linger of at least 50 ms (less for periods under 10 s), and a record every 600th of a period, from 10 to 100 ms. A period of 30 s
then has the fourth row: 28% more certificates for the CPU, for 65 ms. The fifth would give 8% more, for another 200 ms, which is a fifth of
the second that an acknowledgement may take across continents. Nothing changes for the real period, where the linger also bounds the
number of parcels that an hour can have. A request that comes after a quiet spell does not wait.

Parcels of 16 do about as well as the fourth row, whose parcels have about 25. The limit stays at 256 for bulk calls, which fill a parcel with no wait.

The fault drills were not run on each row. The simulator passed 1,000 seeds with the chosen pace of records.
