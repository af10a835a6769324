# Rare faults in an order of many names

## The problem

An operator counts for an order only if it passes every name. With 100 names and one visit in a hundred failing, 63% of operators meet a fault.
A 404 was final at once. A visit that hung took 30 s, and the front door waits 20 s for a sixth passer, after which the client may take its response down.

## Options

| Option | Judgement |
|---|---|
| Count five passers for each name, and not for the order | An operator would sign for a name that it had not passed |
| The door asks a refuser again once others have passed | Costs a wrong site nothing, and would help orders of one name too. But a stored no would no longer be final, and a door with an old disk could turn `invalid` into `valid`. Native requests would need the same again. Not built |
| Repeat every final no | Doubles the visits to parked and forgotten sites, which are a sixth of all requests |
| **Repeat at once, paid for by the order's own passes at that operator** | Chosen. It is in the validator alone, so it serves both kinds of request |

An order has one repeat for each pass, and one or two in advance for a failure that would be final, since its first name may be the unlucky one. A name has three at most.
A visit that hangs for a second gets a glance beside it, but only after a pass, so a silent site takes no more sockets.

A wrong site of one name has one visit, as before. One of 100 names has 102 by ACME, where it had 100, and natively three where it had one.

## Measured

`ci/flaky-fleet.toml`: 40 orders of 100 names, with two operators down. One run each, on four shared cores.

| | Issued | From the first call to the receipt: median; slowest |
|---|---|---|
| 7b0da848 | 15 | 9.5; 23.5 s, of those 15 |
| Now | 40 | 5.2; 8.6 s |

## What is left

An order of one name has no repeat. With two operators out, a server that gives one visit in a hundred a 404 fails one such order in twenty. The second option is the cure.
