# Three operators first, for challenges too

## The problem

With [the entrance](acme-entrance.md) in, `hard-day` still had a long line and idle CPU. The validator's pools showed why. Of 96,000 socket-seconds at one operator, 84,000 went to
the 7% of visits that met silence, each for the whole 30 s. Sockets, and not CPU, set the highest rate. Natively only three [scouts](scouts.md) meet a silent site, and
only its first name. Through ACME every operator met every name. We had ruled scouts out there "since the responses come down", but they come down only at `valid`, which the door controls.

**A wrong trail.** Our first runs had every site at one address, by a slip in how we started the lab. We spent a while on a queue at that one host, which no real run has.

## Options

| Option | Judgement |
|---|---|
| An order's first name alone | certbot waits for the outcome of every name, so the rest must be tried anyway. The lab's certbot stops at the first failure, and would have shown a gain that is not there |
| Short tries at connecting, with no socket between them | By arithmetic it halves the sockets again. But a site would no longer have the whole time-out for one handshake, which every no rests on. Not built |
| Scouts always | Every good order takes one more visit and round trip, and an owner behind a geo-block may hear only from the three that it blocks |
| Scouts while the line has lately lacked room, or the validator has had a queue | Chosen |

The others follow at the first pass. They also follow if a scout cannot tell, goes down, misses the deadline, or names another problem than the rest.
Without that last rule two lying scouts would choose what the owner is told.

## Orders that are taken one name at a time

With one operator down and one 20 s slow, lego needs 21 s a name. An order stopped waiting for the slow one only in its last quarter of a period, and a 30-name order then expired before its finalize.
Each name now has its share of the time that is left, so such an order does without a sixth passer from its first name. It would have ended with five in any case.
At first that had no floor, and the checker found orders with five passers where a sixth had only been a second or two behind. A share is now at least 10 s.
We tried that floor at the last call too, and `ci/hard-day`, whose period is 10 s, then let four orders expire.
The checker still found such orders in 4 of 23 runs of `ci/junk-overload`: at their last call, with two operators late only for being busy. So no order now does without a sixth while all are up.

We also weighed not waiting whenever that would miss the next close. An owner would take that bet: a third failure within a minute, against an hour's delay.
But the bet is made with a receipt, and a broken receipt is worse than a late one. So orders near a close are still late by the slow operator's time.

## What it gave

`hard-day` at a quarter of its size, with two cores and 5,000 files for each operator, three runs of each in turn: 30,113 to 30,287 issued with scouts (0ec3177), and 26,640 to 27,866 without (e833c61).

That was far less than the 60% that we expected, and `ci/junk-overload` issued less than before. Counting visits showed that silent sites were hardly being spared. The others followed after one and a half
time-outs, and a silent site that has stood in a queue outlasts that. The timer is needed only if all three scouts are dead or lying, so it is now the challenge's whole deadline.
`ci/junk-overload` then issued about 2,800 of its 3,300, against 2,420 with the short timer or no scouts.

## A test that punished a gain

`ci/junk-overload` compared its two overloaded batches with the best two others. Its orders take most of a period, so the best two are those just after the overload, which hold its work.
With scouts, on a busy machine, it failed five runs of five with batches such as 418, 431, 689 and 482, beside the older code's 419, 293, 501 and 391.
We first measured them against a fixed 400, the older code's best rate. A second reader showed that a fall of a quarter would then pass, and specified the present test:
the two batches in which the overload's orders land, against 550. The whole run must also issue 2,400, where it was 750.

## What is left

A flood of orders for silent sites still stalls everyone. In `flood` at 0.4 of its size, with one core and 5,000 files, good requests issued in a batch fell from 2,553 to 1,056 and 839, and a returning owner's median wait was 36 s.
The line's order does not help: junk takes all the sockets within seconds, and gives them back together 30 s later. Meanwhile nothing starts, so there is no room and no turn.
We would try letting fresh visits have only a part of the sockets that are free, which turns the waves into a trickle, or keeping sockets and room for owners who have passed.
