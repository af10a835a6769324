# Sharing the sockets by standing

Runs are on eight cores of a shared machine, one each, with `lantern-lab node` on loopback addresses. The load and `max_connections` are scaled together.
`flood` has one quiet batch, one with three sources and one with 10,000, and ends 30 s after the last close.

## The problem

[The scouts](acme-scouts.md) left `flood` failing. Sampling a door every 3 s showed the whole cycle. Junk took all sockets within six seconds. Then 2 to 30 names started a second, where there had been 800,
until the first wave timed out. Those starts gave room for five seconds' worth of names, and the next wave took everything again. The line's order was of no use, since for 25 s in 30 there was no turn to give.

It was also a wrong answer. In one run 33 good native requests were rejected after their receipts, with "3 gave no verdict in time": they had been promised on the strength of one wave, and waited behind the next.

The rule for room is clocked by starts, and takes the last five seconds to show the next. That holds for CPU. It does not hold for a thing that one start can keep for 30 s.

## The limit

By Little's law, sockets in use are the rate of names times the mean hold. On `hard-day` a name holds one for about 1.2 s at each operator, of which 1.1 s is the silent 6%.
So 7,875 sockets carry about 6,500 names a second, whatever the CPU, and `hard-day` offers 10,400. A flood in which a quarter is silent fills them at 2,400.
Nothing can serve all of that. What can be chosen is who waits, and [how many sockets a dead site takes](convoys.md).

## Options

| Option | Judgement |
|---|---|
| Cut off the oldest visit when sockets run out | A slow good site would lose its time-out just when it cannot get another. The glance was removed for that |
| Close the socket between two SYNs | 4.6 times fewer socket-seconds by arithmetic. But a handshake would no longer have the whole time-out |
| Keep sockets for good owners in the pool | The validator would have to know each challenge's standing, so every ask and every ledger would have two kinds. The junk would still be promised |
| Let in no more names than there are free sockets | Safe if all are silent. But room takes a second to become work, so it caps an operator near 3,000 names a second |
| Scale the room by the share of sockets that are free | On paper it overshoots: the gain of that loop is about 12 |
| The door looks at its own validator | A slow door would starve its own new owners, though five others have room |
| **Free sockets, times names lately started for each socket in use; a mark for each standing; told in heartbeats** | Chosen |

The chosen figure is how many more names fit if they hold sockets as the last did. At the start of a flood that lets in about as much silence as is free, and no more. In a steady state it settles at about 85% of the mark.

The line needed one new idea. A standing that is over its mark cannot *cause* a turn, but when another causes one, the fair queue still decides whose it is. So nobody starves, and junk gets nothing that is spare.

## What each change gave

| `flood` at 0.1, 1,800 sockets | Good requests in the two flooded batches, of 1,000 each | Returning owners' wait: median; p99 |
|---|---|---|
| Before | 334; 227 | most never served |
| The marks | 980; 502 | 3.4 s; 47 s |
| Places of an account that fails move to its kind, its polls are held last, and the two doors alternate | 993; 669 | 2.2 s; 40 s |

Most of the third batch's loss there was the lab's. A flood's certbots share the load's connections with good owners, and it held those up 420,000 times. The next runs have half the load and six processes, and held nobody up.

| `flood` at 0.05, 900 sockets | Of 500 each | Returning: median; p99 | New: p99 |
|---|---|---|---|
| Before | 141; 113, and 3 rejected | most never served | most never served |
| As the last row above | 498; 482 | 1.3 s; 12.1 s | 14.8 s |
| With convoys, strangers stepping aside sooner at a busy host, and the new accounts' mark at 8 eighths and not 7 | 496; 485 | 1.4 s; 11.7 s | 20.1 s |
| The same, but marks of 7 and 4 on lingering visits alone (dfb773a) | 417; 352 | 1.6 s; never | never |

The target for returning owners is 10 s. With no flood their p99 is 4.6 s. The slowest are at the host that throttles, which takes five visits a second at this scale and is also where part of the junk is parked.

On `hard-day` the marks alone changed little: 30,761 issued against 30,206, with returning owners' p99 at 45 s where over 1% had never been served.

With one core and 8,000 files for each operator, at 0.3 of its size and on a machine to itself, three runs of each in turn. The flood is that of 10,000 sources, and each batch has 3,000 good requests.

| | Issued in the flooded batch | Refused | Returning: median; p99 | New: p99 |
|---|---|---|---|---|
| db229fd | 1,487; 1,342; 1,451 | 797 to 841 | 15 to 21 s; never | never |
| 8486484 | 2,852; 2,698; 2,860 | 3 to 5 | 2.5 to 2.7 s; 12.0 to 14.2 s | 16 to 23 s |

[A review](../reviews/review-of-orders-and-sockets.md) found that a lying door could use the marks to close all others. Each door is now sure of a part.

## What it costs

Where everyone is new and sockets are the only limit, less is promised. `ci/slow-sites`, whose owners give up after 2 s, issued 651 to 660 where it had issued 902. `ci/slow-validators` issued 1,724 against 2,322, at the mark of 7.

Counting only visits that have lingered for 2 s was meant to win that back, since sockets that turn over quickly may as well have a queue. It put 89% of `hard-day` on time against 86%.
But it sees a flood two seconds late, and with room growing threefold a second that is nearly all of a wave. We kept the one that survives the flood.

## A wrong guess

We expected junk to be marked as failed within seconds. It was, but its places were not: an account joins with fifty orders at once, while it is still new, and each kept that standing to its turn.

## What is left

Accounts that have passed may queue past the last socket. Thousands of them that order silent sites together can cause one wave, at the price of their standing.
