# A handover that always ends

Window n records an amendment, and batch n+2 is the first under it. [amendments.md](amendments.md) has the rest.

## The problem

Evicted keys, two operators that were cut off, and one back from an empty disk are a quorum of the old policy. To stop that, a key was
*pledged* to the new policy, and then took no part in any earlier batch. That stopped the log for good in two ways, whenever the pledged
operator was one of exactly five:

1. A rebuilt operator fetched the current policy, as the runbook says, while that was still on its way. Its key was pledged at once.
2. An operator published n+1 alone, pledged, and lost its disk, with the only copy of its signature.

The model saw neither, since it checked only safety and lost a disk only after the handover. The simulator never gave a rebuilt operator
a policy that was on its way. Both were extended first. Under the old rule the model then stalled in both ways (`BAR`, `BAR NO_FETCH`),
and 11 of the simulator's first 500 seeds stalled: eight with n+1 never published, and three with it published by one operator.

## Options

| Rule | Result |
|---|---|
| Pledge only once n+1 is published | Leaves the second stall, and every key file that is already pledged. |
| Let a pledged key vote in n+1 | Two heads (`NO_ECHO`). The earlier model had one window n+1 with the amendment, and passed this. |
| Two kinds of key: a pledged one may only sign a decided n+1, and an unpledged one votes after the new policy's answers | Not built. The released key files have the same line for both kinds, so a stuck one could not be freed without an edit. |
| **One rule for all: vote after the new policy's answers** | Chosen. One head in 10,392,003 states, and progress in 89,855. |

The stricter pledge buys nothing. Before n+2 is published, an operator can vote in n+1 and lose its disk before any pledge, so evicted liars
count among the two faults either way (`EARLY_LOSS`). After it, the answers alone keep a forgetful operator out. So the line in the key
file now only makes the operator insist on the policy, and `Config.Since` is gone: the node goes by the policy that it was started with.

## How many answers

The first version asked for a quorum of the new policy. That would have held up n+1 after an ordinary restart, with four who stay and one
who leaves. What is needed is that the answers share f+1 operators with any quorum, which is all but f of the members: five of seven, four of six,
and three of five. One that is leaving needs none, since its keys are assumed lost anyway.

The price: an operator cannot tell its own disk from a backup, so any restart between n and n+1 waits for those answers. If two who stay are down
and the newcomer has not started, n+1 waits for the newcomer, as n+2 would have.

An answer is signed only by the connection's key. A thief with a replaced key could answer for that operator, so an operator that starts with
the amendment takes only the new keys of its peers.

An amendment that a node knows only from its own decision asks for no such answers. Its newcomers cannot start until window n is published, and
that was an earlier deadlock.

## A restart that could not read its disk

A node that learned of an amendment from a peer's chain stored the newcomer's parcel. After a restart it knew only the policy of its last
decision, and could not parse that. Storing the chain would have put a new kind of message in the write-ahead log, and closed the way back to the
last release. Instead the node takes no such parcel until it has the decision, and a start passes over those that are already stored.

## A thief's yes, signed with the new keys

A node learns its own yeses from its lane. It renews an old one with a check of CAA alone, and says again one that a cut left out. Both outlived a
change of keys. Clearing the renewals when the new policy comes into force would have been too late: the lane of n+2 opens at the report of n+1, and an operator
that has lost its old keys keeps its queue until then. So the node forgets both at the moment that it moves to a lane under new keys.

## Left as it is

An operator whose key names a policy that it lacks could fetch that by itself, since the hash proves it. But a key file from the safe names none, and
then only the runbook's fetch protects it. One step that is always taken is safer than one that is mostly not needed.
