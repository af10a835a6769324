# Upgrading from the second release

Heartbeats, stored orders, accounts and outcome lists all changed. Each change was argued to be compatible, and none had
met a released operator under load.

The drill runs seven processes with a 5 s period. Half the owners use ACME, and a tenth of the sites fail.

| Run | Good requests issued | Slowest publication, in two runs |
|---|---|---|
| One operator is upgraded in each batch, with revocations in five of them | 900 of 900 | 0.25 s |
| Two, two and three are upgraded by power cuts, one pair at its precommit | 500 of 500 | 0.15 s |

The guess was that these would find faults. They found none. The one fault came from reading, and a third drill showed it:
with four operators upgraded, a door answered 200 to a revocation by authorizations, which the other three cannot accept.

| Option | Why not |
|---|---|
| State it in the changelog | A client that revokes a stolen key is told a falsehood |
| Hold the call until five verdicts are in | It changes every ACME revocation, for a case that lasts one upgrade |
| Count only upgraded passers (chosen) | |

A heartbeat already shows its sender's release, by the parity of its boot number, so no message changed. The door answers 503
until five of an order's passers have upgraded. The drill goes on to show that the last two released operators still follow
the lane that carried the revocation.

## What was left

A flooded batch's outcome list leaves out failed requests, and the release cannot read such a list. It was tried with that
threshold at zero, six upgraded, and the seventh down for 22 s. Back on the release, the seventh went on signing, and answered
`tryLater` for that one batch. Once upgraded, it had the list within 6 s. No answer was wrong, and any other operator has the
outcome. To serve the release, the others would have to keep the flood, which is what the threshold is there to prevent.
