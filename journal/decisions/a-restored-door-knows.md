# A restored door knows that it is one

**Problem.** A door that came back from a backup could not tell so. It doubted every order after every start, and rebuilt them from its peers' word: reminders of deactivations, recalled noes, and a search before each first poll.
Each fix left a hole, since two peers' word may be a lie and three may not be there. Four tests showed what was left:

- A flood of deactivations crowded out the reminder of an earlier one.
- With no quorum, the door showed a deactivated authorization as `valid`.
- A failure that only two peers had seen was `pending` again.
- An account's list silently lacked orders.

A `ready` order could also go back to `pending`, and a finalized one could [get a second stamp](../bugs/acme/a-restored-door-gave-a-second-stamp.md).

| Option | Why, or why not |
|---|---|
| More reminders | Hearsay needs three peers, and a failure may have only two witnesses beside the door |
| Put each order's end in a slice | Junk orders would fill the log |
| Forget all open orders at every start | Right, and simple. But each crash or restart would lose every owner who is under way |
| Copy each order to five | An order already costs its door five times what it costs a peer. This would cost all that much |
| **Detect the old disk, and forget** | Chosen. The door's own signature needs no count of witnesses, and one number covers all its orders |

`internal/protocol/order/restore.go` has the rules, and the argument for them.

## Where we left the design

**The number travels with the orders' messages, and not in pulses.** The design put it in the slicer's pulses. It would then have crossed from the orders' store to the core and back at both ends, and peers would have stored it in the core's log, which can be lost apart from the orders.
As a message of the order machine it needs no wiring, and the ACME tests and the simulator run the real rule. It also leaves with the very commit that it numbers, before that order's parcel, where a pulse could be 250 ms later. An idle door sends nothing.

**The number is the clock's, where that is higher.** With a plain count, two copies of one disk reach the same numbers by different histories, and the one that was given up can outrank the other.
A wrong clock only brings that case back. It cannot make a crash look like a restore.

**A number under a later key outranks all under an earlier one.** Otherwise a retired key could make its door forget at every start. An answer with a number under a key that the asker's log lacks does not count yet. So a liar can only withhold its own answer.

**Only an order's door may cite it in a revocation.** Peers no longer hear of deactivations. Without this rule a lying door could have cited another's deactivated authorization. It is checked at endorsement, for each parcel.
In the shared check, a liar that asked first could have spoilt an honest door's revocation.

**A door that is behind does not void its orders.** It answers 404 for those that no quorum has finalized. To call one `invalid` could be taken back by a slice that is locked.

## What keeps it cheap

- A peer checks only the first signature by each key. A door that sends a bad one later misleads only itself. Numbers that a third operator passes on are always checked, once for each start.
- Nobody waits for most numbers. A peer writes such a one with its next commit, or after a second. To write at once would have put a sync and a 25 ms gap before the result of each challenge.
- A call about an order of this run with no failure takes no lock.
- Forgetting is one stored number. Each order has the count of starts at which it was placed, and is cut down when it is read.
- After a restart, no poll asks the peers about its order any more.

We ran 1,333 orders in 24 s, a tenth of them bad, on seven operators that shared four cores, before and after in turn:

| | Before | After |
|---|---|---|
| Median wait, s | 1.24, 1.23, 1.25 | 1.25, 1.23, 1.25 |
| 99th percentile, s | 1.96, 1.92, 1.98 | 1.96, 1.86, 2.00 |
| Certificates for a CPU-second of the busiest operator | 131, 140, 132 | 134, 138, 118 |

The machine was shared, and we do not know whether the 118 is its doing. Nothing was measured near capacity.

## The twins and the salvage stay

With a restore now safe, damage could be treated as a lost disk, which would delete about 450 lines. We kept them. One bad bit would then end every open order of the door, and all the keys and stamps that it holds for other doors, which makes it one of the two faulty.
A salvage keeps the commit numbers. If they are what was lost, the peers show it, and the door forgets.

## Old data

Orders of an earlier release count as placed before the first start, and no peer has a number yet, so none is forgotten. Deactivations that peers had stored still outrank their passes.
A door that is restored in the same stop as the upgrade cannot be found out. Its peers then refuse its deactivated orders, but it may show them as `ready`. The changelog says to delete `acme/orders/` in that case.

## What it costs, and what is left

- A restore ends the door's open orders, also those that had not changed since the backup. So does a backup from before a later start.
- A failure is told one round trip and one peer's sync later. With under five operators in touch, it gets 503.
- A change that is no failure or deactivation waits for nobody. If none of the four peers that answer has heard its number, its loss goes unnoticed.
- A restored door takes a second order that replaces a certificate, if the first was made after the backup. Any other door always did, and no door remembers one for more than some hours. To find it, every operator would need an index of what each order replaces.
- A salvage that loses orders does not mark the lists as incomplete.

**A wrong guess.** Our first tests took the door's backup before its peers'. A backup restarts its operator, so the peers' backups already had a later number, and the tests passed with the copying at a start taken out. A planted bug showed that.

## On real processes

A load with 17 old or empty disks and 29 plain kills logged "older" 17 times, and its checker found no wrong answer. `ci/lost-disks` logged it for each of its six disks, and `ci/acme-power-cuts` for none of its 30 power cuts.
