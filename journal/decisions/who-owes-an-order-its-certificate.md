# Whoever said yes owes an ACME order its certificate

## The problem

Ten scripts of a model-run test showed orders whose finalize had got 200, and which hung or failed with five honest operators up. The fault was one: finalize promised on a seal,
later duties were one-time events in memory, and clients took their responses down with too few passers.

The simulator had never seen it, since it demanded progress only of a healed door. Its new rule `entered` demands a certificate for any order with an entry, five healed passers and time left, and that the
entry's validators hold its request meanwhile. The first part alone passed 300 seeds on `3e43c57d`. With a new fault, a door that stops between its seal and its signature, it failed 4 of the first 263.

## The choice

1. [Only a signed slice acknowledges](../bugs/acme/a-seal-acknowledged-an-order.md).
2. An operator stores the request before its yes to a first entry. Any five that could make a second entry include an honest validator of the first, so nothing is fetched, and no message or stored format changes.
3. The door [waits for every passer](../bugs/acme/valid-with-too-few-passers.md), and [asks those that return](../bugs/acme/missed-names-were-never-made-up.md).

For the second:

| Option | Why not |
|---|---|
| Each holder submits the request to its core, as the door does | With `instant = false` and one operator down, every core would hold an hour's requests, and look at each for every signature |
| Keep them in the write-ahead log | It is pruned by segment, so one waiting order would keep an hour of parcels |
| Fetch the request from a peer when it is needed | A new message, and some peer must have stored it anyway |
| **Keep a small record in the core, and read the request for each try** | Taken |

A lying door can make hopeless entries without end. So a review looks at 4,096 records of each door, 3 MiB of its requests are in memory, and it may have 2 KiB on the disk for each entry of a batch's capacity, or 64 MiB.
Past that its orders get "not yet". Rests double, which makes about 18 tries in two hours. A peer's return starts them again, each time from a longer rest, since a liar can come and go at will.

## What it costs

Good owners with no certificate, acknowledged or not, on five cores of a shared machine. None of these stalls for 25 s, so they do not show the cost of the first point.

| Scenario | Good owners | `3e43c57d`, one run | After, each run |
|---|---|---|---|
| `ci/last-call` | 2,400 | 9 | 5, 6 |
| `ci/lost-disks` | 900 | 0 | 0, 0; and 6 with [a mistake](../bugs/acme/finalize-at-the-expiry-got-500.md) since mended |
| `ci/acme-faults` | 600 | 0 | 0 |

A start reads every order whose request is kept. With `instant = false` and an operator down, those are all of the open batch's.

## What is left

If under five passers can sign, or an outage outlasts the batch after the stamp, the entry waits for its validator. The order then fails at its expiry, and names that operator.

An operator that went back to `3e43c57d` [took each kept request for its own door's](../bugs/upgrades/going-back-enters-orders-twice.md), so those now have a mark of their own.
