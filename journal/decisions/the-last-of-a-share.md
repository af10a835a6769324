# The last of a share

Two ways remained for one party to use up a batch. Figures are from unit tests and arithmetic.

## Revocations were rejected after their receipts

Their pool was charged in the verdict. It is now charged at the hold, to the door, as listed keys are, and no verdict asks for room.

The old pool allowed for two batches' requests in one list. That was needless: the tally grants first what has waited, so it rejects nothing unless one batch brings over 16 MiB.
Five honest doors, and two liars who show five operators different parcels, are 15 shares. With the largest decision, that leaves 440 KiB for each door's entries, or about 60,000 certificates.

[Rations](rations.md) kept the pool in the verdict because a revocation by a challenge has proved nothing at the door. So a door's room is in thirds:

| A third for | To spend it takes |
|---|---|
| Anyone, within its allowance | Four addresses |
| Addresses that have had under 32 bytes of it | About 5,000 addresses |
| Domains that have had as little, if the signer has shown its authority | As many domains, or a name under the victim's |

An owner is put off only if both of the last two are shut. Remembering them for a day, as for keys, would have left an honest owner of many certificates 28 a day.

A door with no share left was told of no room, and an operator that was nearly full had none, so a revocation by a challenge waited. Both now have 16 names, and such revocations have parcels
of their own. The ledger already refuses certificates there, so the line no longer knows of a full disk.

## A thousand addresses spent a door's share

A first request passed whatever it cost, and the largest costs 80 kB.

| Option | Why not |
|---|---|
| Keep a fixed part for accounts that have passed | Accounts are free, and one domain makes any number pass. They would then shut out every new owner |
| Make a first request fit its sixteenth too | About 200 addresses take that down to nothing, for a moment |
| **Give out the last eighth in 1,024ths, and eight times that to accounts that have passed** | Chosen |

Whoever wants to keep a request out must then take what the period gives out in pieces as small as that request, each from another address. With 2,000 addresses a new owner is let in. With 30,000 a returning one still is,
and so is a revocation by key. One that has had nothing is asked back in a thirtieth of a period, since more has been given out by then.

Reading found two more ways in. An ACME order is charged when it is made, and the operators see it only at its challenges, so each of many addresses got a sixteenth of the same bytes: a door now counts what
it has promised. And a source's part was of the whole `capacity`, while a door may offer only a third, so about 16 addresses could close one: it is now of the door's quota too.

**Left.** Orders that are saved up over several batches are charged in those, and can then run in one.
