# A door in a burst, and past its limit

**The problem.** On separate machines, `acme-hour`'s burst got 503s at `newAccount` and `newOrder`. And load beyond what the operators can do must not lower what they issue. Each figure here is from one run, on a busy machine.

## The burst

The run has a quarter of `acme-hour`'s burst, for operators of one core: 6,250 good requests in 20 s, 3,000 more in a minute, and as many bad. Operator 6 is slow, and none dies.
It follows [shorter answers about accounts](../bugs/acme/door-that-is-behind-asks-more.md#the-third-attempt-read-less). The same run was not made without them.

| Build | Refused, of 9,250 | Still under way 50 s after the load | Wait: median; p99 |
|---|---|---|---|
| Shortly before 5e7fddd3 | 0 | 8, with 430 names | 8.8; 30 s |
| e7a99def, on a far busier machine | 0 | 9, with 735 names | 10.7; 63 s |

**At full size it still lost owners.** On separate machines of four cores, at a85e941d, the burst got about 1,075 answers of 503 at finalize, 838 of them at the busiest door. The small run does not show that.

The cause is suspected, and not shown. A door slows its turns only for orders that have waited 4 s for a seal, and counts those against the room of all doors together. By arithmetic, one with a tenth of the load slows only when 20 s of its orders lag.
So new challenges keep the CPU while finalizes queue. 
### An order is ready only when it can be finalized

A stock client waits for minutes at a challenge, and for 30 s at finalize, which it sends as soon as its order is ready.

| Option | Judgement |
|---|---|
| Count a door's lag against its own recent turns | Not built. A turn becomes a finalize some five seconds later, and shows as lag after four more. By arithmetic, nine seconds of turns can be over 25 s of endorsements |
| Answer `processing` with no seal | It promises what five have not said, and lego then polls for only 30 s |
| **Keep the last challenge `processing` until there is room** | Chosen, at 9e5f4808. As many orders may await a seal as got one in the last five seconds, plus 64. Those that are held count as lag, so turns follow the seals |

The hold is in the order's state machine, and not in the answer, so that no client sees `valid` and then `pending`. It ends at twice a challenge's time, or when the order is near its expiry.

**A wrong guess.** The first version counted only the orders that came after the newest one that was sealed. Orders of one moment are sealed in any order, so that count was too low, and the test lost 4 and 14 of 200 owners.
Now all count, until one that came 4 s later is sealed. With no limit the test loses 76.

The small run shows the fault once each operator has four threads, as at full size, on a fraction of a core. It is `acme-hour` at 0.08 for 44 s with no operator killed, with seven operators on three cores and the lab on a fourth.
Each build ran once, on a machine whose other load was heavy and uneven, and the lab held its owners up in both. So only the 503s say much.

| | f9ef1eb7 | 9e5f4808 |
|---|---|---|
| Lost to a 503 at finalize, of 4,640 | 41 | 0 |
| Still under way 50 s after the load | 828 | 201 |
| Finalize: median; p99; longest | 6.3; 28.2; 47.2 s | 6.0; 18.9; 21.1 s |

On separate machines of four cores, at a2ea0ab1, the doors' metrics showed no 503 in the whole burst, where there had been 1,075.
Why endorsements fall behind was not profiled. By reading, a door's requests are examined one after another, and each takes the orders' lock twice.

## Past the limit

`reissue` at 310 good orders a second, for 80 s, with seven operators on three cores and the lab on eight others. They can issue about 190 a second.

The line stayed empty: the doors' own CPU was short, and thousands of calls waited at the entrance. Finalizes and downloads stood among the polls there, so work that was all but done timed out.
They now have a standing of their own, with four times the turns of other calls under way.

| | Before | After, at 2aa540e3 |
|---|---|---|
| Finalize, p99 for small accounts | 22.4 s | 9.8 s |
| Download, p99 | 14.1 s | 3.8 s |
| 503s at finalize | 27 | 0 |
| Issued | 12,428 | 12,712 |

**What is left.** In both runs the rate sank from 190 a second to about 110 in the second half. A door takes an order so that its stock client need not exit, and that costs a handshake, an account at seven operators and several calls before the line can hold it back.
To refuse sooner would keep the rate, and lose a burst's owners. The lab also held its own owners up in these runs, for up to 2 s, so some of the fall may be its own.

**The hold before finalize does not cure it.** `reissue` at 186 good orders a second, for 80 s with no outage, had seven operators on two cores: about three times what they can do. Each build ran once, on a busy machine.

| | f9ef1eb7 | 9e5f4808 |
|---|---|---|
| Issued, of 14,880, by 5 s after the load | 3,052 | 3,815 |
| Answers of 503 at finalize | 1,610 | 604 |
| At newAccount | 629 | 875 |
| Small accounts' finalize: median; p99 | 14.5; 41.1 s | 14.1; 33.1 s |

Our guess is that the 64 orders which a door always allows are too many here: a door seals only about seven a second.

**With calls that are [repeated in place of a 503](../bugs/acme/a-slow-door-ends-stock-clients.md).** The same load ran with five minutes to drain. The builds ran side by side, once, each on three cores with its lab, on a very busy machine.

| | 3ac91a1a | Repeats, and [room by prospect](../bugs/acme/stuck-orders-stall-a-door.md#the-cure) |
|---|---|---|
| Issued a second during the load | 68 | 71 |
| Lost to a 503, of 14,880 | 201 | 0 |
| Lost to a time-out at newAccount | 0 | 34 |

The example that was read of those 34 was the lab's dehydrated, which gives up after 45 s where the real one has no limit. The fall in the rate is not cured.

## Pauses in a burst

At fa35a8b9, almost nothing was issued for 7 to 11 s of the full burst. That has not come again since orders wait to become ready, and its cause was never shown.
A fifth of the burst on six cores, with the slow operator, had a new slice at each look, about once a second. `TestABurstDoesNotPauseTheSlices` gives the simulator the whole burst, and no order waits over 3.6 s.
So the protocol does not pause by itself. That test has no model of the CPU, and was never seen to fail. Starved operators do pause: both runs in the table above fell to under five a second for a time.

## A door that is cut off

It held each new account and order for 20 s before its 503. Over ten minutes that is 2.5% of small owners, and so decides their p99. After a minute it now refuses at once.
Twenty seconds would be too soon: a restart can take that long, and its held calls are served.
That rule also caught [a door that was catching up](../bugs/acme/door-that-catches-up-refuses-orders.md), which now takes its orders.
