# A host that throttles slows only its own orders

## The problem

In two providers' rush at a host that takes 16 visits a second, 107 of 12,000 good owners failed with its 429. Operators learn a host's pace only from its refusals, so the first seconds of a rush
are all let in. Their queue then outlasted a challenge's 70 s, and at the deadline the last 429 became the verdict. One `Retry-After: 60` did the same.

With half of all sites on such a host, 76% of requests got no turn. Half is the host's own excess. But each place that waited for it also took a turn and a lookup every second, and its queue at the validators took everyone's room.

## What changed

| Change | Why so |
|---|---|
| A challenge's deadline moves while its host throttles and yet answers others, by ten minutes at most | A host that serves nobody moves nothing, so its reason comes as before |
| It also moves by the pauses that a site asks for, up to two minutes in all | Caddy waits 200 s, and must still hear the reason |
| Refusals do not count against a name while the host passes names that it had refused | A host that takes one visit in two seconds refuses most of even the least pace. A tenant that always refuses is never among those |
| A refused name goes before its account's others | The other operators have got that far, and a name waits only 20 s for a sixth passer |
| An operator tells the door of a postponement | The door's own validator may not be throttled, or not be a scout. A liar can so keep an undecided challenge open for twelve minutes, where it had 144 s |
| A place waits in its host's own line, with the main line's rules, and is looked up once | It costs nothing there, and a provider's backlog does not go before a small account's order |
| Names in a throttling host's queue take no room | They wait for no CPU |

**Not chosen:** to let everything in, and queue only at the validators. One host could then fill a door's budget of checks, and native requests would expire after their turns.

## Measured

`ci/throttled-rush.toml`, one run each: 7b0da848 lost 78 of 700 good orders, and this lost none. On a simulated clock, 3,000 names at 16 a second all pass in 190 s, with 1.4 visits each.
A site that always refuses has its reason after 70 to 165 s, or at once if it asks for an hour.

## What is left

The first seconds of a rush still queue at the validators, and later orders for that host wait in its line until that queue is short. So small accounts on the provider's own host waited up to 65 s in that scenario.
A stock client has its own patience, which no server can extend.
