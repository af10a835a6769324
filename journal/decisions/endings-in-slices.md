# Key changes and deactivations as items of slices

**Problem.** Operators shared accounts by a broadcast of their own, which gave changes no order. Tests showed what followed: a stolen former key could close an account long after the change, two failed changes could leave an account unusable,
two accounts could get one key, and five yeses outlived a deactivation by minutes. Meanwhile the log decided a slice every second. This file is about the log's side.

## How an ending travels

| Option | Why, or why not |
|---|---|
| A new method in the public `request` format | Over a dozen callers of `request.Parse` would have had to refuse it, and the format would have changed |
| An item with no request | Tickets, parcels, seals, repacking and the debts all read the request. Each would have got a second path |
| **A request that only a parcel can parse** | Chosen. A flag of the item selects its parser. The door gained three cases, and the sealer a class |

Endings are not among a change's records, but in a list after them. Every reader of records takes one that revokes nothing for an entry. The list is left out when it is empty, so the size limit of an old slice is as it was.

A door does not watch slices for its endings. It looks each up before every packing anyway, and the table says whether it has won, lost or must wait. That costs up to a quarter of a tick, in which the slice is being signed.
Both outcomes wait for a quorum's signatures. What the log has against an ending is never an endorser's final no, since two liars and one honest no would leave the door to guess which reason is true.

## Whose yes is void

`apply` must know who signed an order. After a key change that is not the key in the request, and only the proof shows it.

| Option | Why, or why not |
|---|---|
| `apply` parses the proof | Heads would depend on a JSON library |
| Any ending voids every order that has a key change | One ending a second, by anyone, would stop them all |
| Every item names its signer | 43 bytes each, and every test liar that builds an item would have been refused for the wrong reason |
| **The item names its signer only if that is a later key** | Chosen. Endorsers vouch for it, as for a request's entries |

Voiding is never a refusal: the door packs again, and endorsers that have seen the ending decide. So `apply` voids more than it must. It voids a yes to an ending if a later one names either key in any role,
and makes no exception for held requests or for the key of sweeps. It thus needs no table, and no rule about accounts.

`model/lapse.pml` holds with endings, in 140,711 states. It breaks without the voiding, with a table that lacks an ending, and if a yes outlasts the lapse or a close. It has one order and one ending; races between two endings have only tests.

## The table

The design asked for a hash in the closing summary. Ordinary heads have it too, since a peer could otherwise replay a slice with other endings. It is one chain, which no batch resets.

So the table need not be trusted about its own age. Every task that reads it carries the number of endings in its slice, and sees exactly those or an error. A leap, a newcomer, a lost folder, an old copy and damage are then one case: a gap below a chain that a decided slice vouches for.
The gap is filled from its end, so each page is checked as it comes, and one honest peer is enough. A second leap forgets which part of the gap was filled, and copies that again.

| Store | Why, or why not |
|---|---|
| In the index of requests | That is pruned by batch, and is thrown away whole when damaged |
| A map in memory over `wal` | A liar could add over 2 million deactivations a day |
| **Pebble, through `kv`** | Chosen. With a million endings, a key in use takes 9 µs to look up and an ended one 56 µs, on four busy cores (`BenchmarkAMillionEndings`). A log with no endings reads nothing |

The first test of damage passed without reaching the code that it was for, twice. First `kv` mended the table from its twin, and then the start met the damage before any look-up did. The planted bug showed the second.

## Room

Endings are kept for ever, so the share that honest owners need is also what a liar can add each hour. The first guess was 4 MiB for a door. An address may store 300 KiB an hour, so about 14 addresses could then have stopped every deactivation at a door.
It is now 16 MiB, below the 28 MB an hour that a liar could add to the old store. Changes may fill only 12. The rest holds about 21,000 deactivations with P-256 keys, each of which needs a new account.

A door charges an address 25 times as much once half of the changes' share is used. Still open, by arithmetic and not by a run: about 550 addresses can use up one door's key changes for an hour, and a liar can add 16 MiB an hour without end. `kv` keeps each byte twice.

## Changed from the design

- The design has the owner's JWS in the slice. A deactivation's is in the parcel only, since some clients send their contacts with it.
- An ending must name the account that the log has given its key to. Otherwise a key that a change has taken could be ended as an account of its own. It also orders an import's changes, however they arrive.
