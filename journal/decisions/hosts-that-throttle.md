# A host that throttles slows only its own orders

## The problem

In two providers' rush at a host that takes 16 visits a second, 107 of 12,000 good owners failed with its 429. Operators learn a host's pace only from its refusals, so the first seconds of a rush
are all let in. Their queue then outlasted a challenge's 70 s, and at the deadline the last 429 became the verdict. One `Retry-After: 60` did the same.

With half of all sites on such a host, 76% of requests got no turn. Half is the host's own excess. The rest shows only when the CPU is short too: the lookup that finds a place's host then ran out of its half second,
the place was let in, and the host's queue at the validators took everyone's room. Each place that did wait also took a turn and a lookup every second.

## What changed

| Change | Why so |
|---|---|
| A challenge's deadline moves while its host throttles and yet answers others, by ten minutes at most | A host that serves nobody moves nothing, so its reason comes as before |
| It also moves by the pauses that a site asks for, up to two minutes in all | Caddy waits 200 s, and must still hear the reason |
| Refusals do not count against a name while the host passes names that it had refused | A host that takes one visit in two seconds refuses most of even the least pace. A tenant that always refuses is never among those |
| A refused name goes before its account's others | The other operators have got that far, and a name waits only 20 s for a sixth passer |
| An operator tells the door of a postponement | The door's own validator may not be throttled, or not be a scout. A liar can so keep an undecided challenge open for twelve minutes, where it had 144 s |
| A place waits in its host's own line, with the main line's rules, and is looked up once | It costs nothing there, and a provider's backlog does not go before a small account's order |
| The lookup has two seconds, from when the checker gets to it | A busy checker let every name past its host's line |
| Names in a throttling host's queue take no room | They wait for no CPU |

**Not chosen:** to let everything in, and queue only at the validators. One host could then fill a door's budget of checks, and native requests would expire after their turns.

## Measured

`ci/throttled-rush.toml`, one run each: 7b0da848 lost 78 of 700 good orders, and this lost none. On a simulated clock, 3,000 names at 16 a second all pass in 190 s, with 1.4 visits each.
A site that always refuses has its reason after 70 to 165 s, or at once if it asks for an hour.

With 8,000 native requests in 16 s, half for a host that takes 30 a second, on four cores that were saturated. One run each, of the 4,009 for other hosts:

| | Issued | All that expired after their turns |
|---|---|---|
| dae14858 | 1,886; and 4,008 in a run when the cores were twice as fast | 735; 1 |
| With the old lookup | 3,634; 3,075 | 286; 585 |
| With names at the host taking room again, and only the wait for the checker mended | 2,814 | 554 |
| Now | 3,403 | 280 |

The cores' speed varied more than the builds differ, so this shows little beyond the last release's collapse. A clean load waits as before: a median of 1.30 s against 1.25.

## What is left

On saturated cores the host's queue at the validators still grows, and other requests wait. Names that have had turns and are not yet at the host count for too little in a claim, we guess.

The first seconds of a rush still queue at the validators, and later orders for that host wait in its line until that queue is short. So small accounts on the provider's own host waited up to 65 s in that scenario.
A stock client has its own patience, which no server can extend.
