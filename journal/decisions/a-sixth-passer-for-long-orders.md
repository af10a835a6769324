# A sixth passer for long orders

## The problem

The same five operators must pass every name of an order. lego and dehydrated take the names one by one, and each response down at `valid`, so an operator that misses one name is lost to the order.
An order of 100 names takes minutes. It lost the first two operators that were out or slow meanwhile, and failed when a third died. At full size that was [the largest cause of lost first tries](one-url-at-full-size.md#the-second-answer): 16 to 96 in a run, where 24 may fail in all.

## Options

| Rule, for a name that would leave just five | Result |
|---|---|
| Wait for a sixth that gives no results | No gain. An operator with no resolver still rejects bad sites, and a slow one answers late |
| Wait for any sixth that has given a result in two minutes | About 35 lost orders of 100 names became 2 to 19. But a sixth that is always slow always qualifies, and sets the pace of every long order |
| **Wait for a sixth that was prompt in the last two minutes** | Below |
| Try all names when the client asks for the first | Not built. RFC 8555 has the client say when a response is up, and lego's own server puts up one at a time. It would help in the lab, which puts all up at once, and not in the field |

The first two asked what is wrong with the operator, and a door cannot tell. It need not: a stop, a dead resolver and a spell of slowness all mostly end within minutes, and what has lasted longer mostly goes on.
So only the age of the setback counts. An operator is prompt when it passes a challenge in time and has no habit of being late. Two minutes cover a reboot.
The wait is only for orders of over ten names that have names yet to be asked for, so certbot and Caddy meet it only until they have started their last challenge. It borrows no check, and changes no rule of endorsing.

## Results

One run of each side, at once on five busy cores, on the same seed. It had the last seven faults of `one-name.toml`, with a dead resolver for the brownout, and 600 good orders by lego and dehydrated. 12% had 30 names, and 12% had 100.

| | Before | After |
|---|---|---|
| Orders that became invalid | 16 | **0** |
| First runs that failed since their door died | 30 | 30 |
| The longest order, until its finalize was answered | 298 s | 410 s |

**The cost.** When a sixth dies for good, long orders that counted on it stand still for two minutes. One that begins later does not, unless a seventh is out too.
A liar that is prompt for other orders can delay each name of one, by at most four times that name's share of the order's spare time.
`TestASlowSixthCostsALongOrderLittle` passes unchanged, since its sixth was never prompt. `TestASetbackThatLastsCostsLongOrdersTwoMinutesInAll` bounds the other case.

## A second spare is not worth 20 s

When an operator's disk filled or its resolver died, the names of the next two or three seconds waited 20 s for it, and later ones two. They had begun before the door had learnt that it was late.
Such a name now stops waiting once the door has learnt that, if six others have passed it. On fake time, beside one operator that takes 15 s, the first orders took under 5 s and not 15.2. Its gain in a whole run was not measured by itself.
The price is that two liars who begin to withhold just then can lose those orders, as they could already lose the next ones. 400 new seeds of `sim --steady` passed.

## The whole scenario, at 0.06 of its size

One run at bc32a375, with seed 107 and two cores for each operator, on five cores in all. At 48 orders a second no door is short of CPU, so it says nothing of backlogs.

**99.993% succeeded at the first try:** 1 of 14,640 missed, and 52 were lost with their door. No order became invalid. The miss was dehydrated with 30 names at a slow site, which the end of the run cut off at its 28th. A wait for a sixth may have delayed it.
**The median wait was 4.0 s, and the p99 32.7 s, which misses 30.** The bound allows 145 of the 14,500 orders of up to ten names to be slow or lost. 125 took over 30 s, and the report's `slow_by` splits them:

| By | The 125 |
|---|---|
| Fault | The hang 46, the power cut 28, 15 s without a quorum 18, full disks 14, the cut 8, others 11 |
| Longest step | Challenges 61, the directory 24, the new order 24, finalize 13, the new account 3 |
| Names | One 51, two 55, three 7, five 4, ten 8 |
| Client | certbot 43, Caddy 41, lego 26, dehydrated 15 |
| Site | The host that throttles 32, slow sites 15, others 78 |

So clients that take names one by one do not make the p99: they are a third of the slow, and 30% of all. Most of the slow met a door that was hung, cut off or without a disk for 30 s or more, or probably its address before the DNS had dropped it.
The host that throttles is the next thing to look at. Its limit shrinks with the load, to 8 visits a second, so chance bursts weigh more here than at full size.

Two other runs were made. One before these changes, at 0.04, shared its cores with other tests: the lab was 20 s late, and it gave 99.10%. A bug of the lab's sites ended the other in its first minute.

## What was not cured

**A door that is short of CPU** can still give 503 when a quorum comes back. That rests on the forecast, and was not measured again.

**Two lying doors** [cost 29% of first tries](order-urls-at-home.md#results), which is two sevenths: the share that the name leads to them. A stock client checks nothing, and stays with the door that made its order.
Only the name's DNS could spare it, and a door can pass every health check and still fail owners. Trial orders would cost every operator work, and the liar could tell them from real ones by their source. Nothing was built.
