# A second checker of the promises

This program runs seven operators, two workers and two mirrors under faults, records what its clients send and get through both doors, and checks that record against the manual.
It imports only the standard library. Its rules and formats come from `docs/`. Liars, and the list of what was synced at a power cut, come from `lantern-lab operator`.
CI only lints it. [The account of its runs](../../reviews/promises-checked-after-scaling.md) says what it found and what it leaves out.

From the repository's root, on Linux:

```sh
dir=$(mktemp -d)
go build -o "$dir/" ./cmd/... && go build -C journal/experiments/promises -o "$dir/"
"$dir/promises" run "$dir" leases 1 "$dir/run"    # scenario and seed; about 100 s on two cores
"$dir/promises" check "$dir/run"                  # the verdict again, from record.jsonl
"$dir/promises" falsify "$dir/run"                # alters the record, to show that each rule can fire
```

It uses fixed loopback ports from 16000 to 22007, so runs side by side each need a network namespace. The seed chooses the faults, and the clients differ in every run.
A run fails if a rule is `BROKEN`, or had no case and is `UNTESTED`. [`check.go`](check.go) has the rules.

| Scenario | Beside a liar and a troubled mirror |
|---|---|
| `leases` | A busy door or its worker is paused, killed, cut off or slowed just before a key is changed or deactivated elsewhere. A thief has calls with the former key ready at every door |
| `two-liars` | The same, with a second liar and a period of 10 s |
| `disks`, `disks-hour` | One operator after another finds its accounts, orders, requests or whole disk lost, old or damaged |
| `blackouts` | All six honest operators lose power as the end of a key is confirmed |
| `latecomers` | An operator returns, with or without its disk, on slow or cut links, and is asked about requests and revocations that are past their lifetime |
| `heirs` | Doors die with entries that lack a signature, and the last stays dead |
