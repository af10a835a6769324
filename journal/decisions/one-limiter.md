# One limiter

## The problem

At f9ef1eb7, five types were called `budget`, beside `source.Budget`, the hub's `quota` and `acme/limit`. Their numbers were constants in a dozen packages, and the manual
repeated them by hand. It had gone stale: it gave a slow peer a queue of 96 MiB, and the code gave 112.

## What they were

Reading them showed five jobs, and not one.

| Job | Was | Is |
|---|---|---|
| What is spent comes back with time | `acme/limit` and the order machine's `budget`, each with the generic cell rate algorithm | `limit.Debt`, under `limit.Table` and the order machine's `credit` |
| What is held comes back when it is returned | `source.Budget`, the hub's `quota`, two maps in the listener | `limit.Room` and `limit.Held` |
| Shares that change with what is left, and outlast a restart | `ration`, which the desk's allowances only call | The same |
| Choosing whom to cut off | The listener's `budget` | The same, and now the only type of that name |
| Dividing a number once | The owner's `budget` | `fileShares` |

The native machine's two counters are a `footprint`. `internal/limit/rows.go` has 26 rows, and `go test ./internal/limit` fails if either table in the manual differs from them.

## Options that were not taken

None of these was built, so none has a figure.

- **One type for all.** The listener evicts, the inboxes block and the outboxes drop. One type would need a hook for each. They share the rows instead.
- **The accounts' purses as debts.** A purse refills all at once, and a door's own purse is two fifths of its peers' because two of its periods can fall in one of theirs. A debt would change what is refused.
- **One charge for an order's bytes.** The order machine's credit covers stored results, which live for a few periods, and failures too. The ledger covers what lives for a window. Merging them changes behaviour.
- **Replacing `x/time/rate`.** It stays where there is one party, since some callers wait for it. A row makes its bucket.

Bounds that follow from the policy, the slicer's budget of parcels, the rations' rooms and the windows of questions between doors are not rows, and the manual still gives them by hand.

## The product did not shrink

A review had guessed that this would save 500 lines. That was wrong: the algorithms that were written twice had 10 to 50 lines each, and the rest is each limit's own rule.

| Commit | Change | Lines of product |
|---|---|---|
| a2ea0ab1 | The limiter and its rows | +76 |
| a9bb2aa6 | One `pace.Wake`, three other duplicates, dead code | -81 |
| 9988ec6e | Four files split into nine | +55 |

`deadcode` found 21 functions that `cmd/lantern` cannot reach. Fifteen are in public packages, and stay. Six are used only by the lab and tests, and are short.
A search for repeated text, without imports, found no run of the same lines longer than 14 among its 200 largest pairs. A much smaller product needs fewer features:
`operator/upgrade`, `operator/archive`, `lane`, `tally` and `pledge` have 5,400 lines, all for earlier releases' data.
