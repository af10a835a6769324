# Review of who gets a yes, after the work on scale

A reader who wrote none of them read the changes from 57a8f0d8 to 11ffa98d that touch validation, accounts, endorsing, ordering and signing.

## Found

| What | Outcome |
|---|---|
| [One lying door could get a certificate for its client's domain](../bugs/validation/a-door-dictated-a-persistent-record.md), by `accounturi` in dns-persist-01 | Shown on real processes, and fixed |
| [Half a filled tile hid replayed entries](../bugs/storage/half-a-tile-hid-replayed-entries.md) | Fixed |
| One damaged page now costs an operator all its orders' keys and stamps | Unchanged. It is then forgetful, as with a lost disk |
| The lease runs on the monotonic clock, which may stop while a machine is suspended | Unchanged, and by reading. That door may take an order from a replaced key for 2 s, and the endorsers refuse it |
| A pass for a persistent record can outlive `persistUntil` by the 15 minutes that an endorsement has | Unchanged, and by reading. It needs a request that lasts eight hours |

## Read, with no wrong answer

| Change | Why it holds, or how it was tried |
|---|---|
| The accounts' lease | Only a door's first answer rests on it, and that already fell back on its own copy. Each yes is judged by its endorser |
| The table of a P-256 key | It agrees with `crypto/ecdsa` in 19,585 fuzzed cases, and where x is past the order, which is a new test. The tests also pass without assembly |
| A finalize checked once, and RSA keys that a worker passed | Each affects one operator's own yes |
| The plain CSR payload, `EntryParser`, `NodeHash` | Compared with the general code on 116,000, 292,000 and 2 million inputs |
| The orders' store, its filter and shrinking | 60 random walks against a map, with 550 power cuts and 708 failed commits |
| Segments of the index | 300 random walks against a list. They found the half tile, and pass with its fix |
| Heirs, recruits, stamps, held items, parcels side by side, pages of catch-up | By reading, and the simulator |
| External account binding, the consortium's directory, refusals, glances | By reading. None gives a yes that the rules would not |
| The room for keys | `apply` refuses what does not fit, whatever was endorsed |
| The sweep of negated keys | The entry must have the request's key, and its negation must be listed already |

The P-256 table takes a check from 79 to 43 µs, and costs 56 µs to make (one busy core, 4e35bcda). For an account with one order that saves about 0.15 ms at its door. It is correct as far as tested, but that is little for our own code in the check of a signature.

## The simulator

3,200 new seeds ran on four commits from 4e35bcda to 91f8a020: 1,100 with `--amend --revoke`, and 700 each with `--acme`, `--revoke` and `--outage --amend --revoke`. Three failed, and none broke safety.

| Seed | Cause |
|---|---|
| `--amend --revoke` 910058 | The simulated door lacked the real one's last call before an order expires. It has that now |
| `--revoke` 920060, at 38dcdf94 | A recovering operator passed on its own old signature, and the judge took that for signing. Not changed here |
| `--acme` 920215, also at 57a8f0d8 | Two liars withheld their yeses, and an honest check took 2.8 s. The threat model allows that order's loss, and the judge does not. Not changed here |

## Not checked

The readers (`mtctls`, the proxy, mirrors, search, the log's own index), the listener and the rations. The random walks had one goroutine, and are not kept. No Wycheproof vectors were run. The simulator does not use
the write-ahead log's `LeastSegment`, which was only read. No stock client has made an `accountdigest`.
