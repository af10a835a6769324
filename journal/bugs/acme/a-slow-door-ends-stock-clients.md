# A slow door ended stock clients that could have waited

**Found by** model-run overloads ([accounts](door-that-is-behind-asks-more.md), [finalizes](a-slow-door-readied-too-many.md)). A new account, a new order or a finalize that took over 25 s got 503, and certbot, lego and dehydrated exit at that.

**Cause.** Every call had the patience of the least patient client. Only a door that was catching up [sent a call round again](door-that-catches-up-refuses-orders.md#a-redirect-in-place-of-the-503), and only certbot's and lego's.
Behind a worker even that did nothing, since the worker did not pass the `User-Agent` on. A run of real certbot found that, after the unit tests had passed.

**Fix.** At a door that has its quorum, such a call is repeated for 90 s. certbot and lego get a 307. dehydrated follows none but has no time limit, so the door serves its call again itself.
A repeated registration still gets 201 if its first try made the account, since certbot takes 200 for a conflict. It counts once against its address's limits.

| Owners lost, with seven servers on a simulated clock | Before | After |
|---|---|---|
| 100 at once, one seal a second | 76 | 0 |
| 30 at once, one seal in two seconds | 18 | 0 |
| 300 new accounts, at a door that reads 100 bytes a second from each peer | 99 | 0 |

Real certbot 2.1, lego 4.9 and dehydrated 0.7 ran against real operators, once for each build.

| Fault | Exited before | After |
|---|---|---|
| The door's sync of its accounts takes 40 s | All three | None |
| It takes 60 s, behind HAProxy and two workers; two certbots | Both, until workers passed the header on | None |
| One of an order's five passers is paused for 100 s | certbot and lego | None |

With two operators dead and a third whose syncs take 1.3 s, the lab lost 25 of 1,200 owners, against 245 before. Nine were time-outs, such as that of its dehydrated, which waits only 45 s.
Sixteen still got 503. By reading, their door did not count itself open just then. So a door that was seen open in the last 10 s repeats too (`TestAFinalizeOutlastsAMomentWithNoQuorum`).
One more run then lost none, though it had twice the cores.

**Tests.** Those in `encore_test.go`, `TestDehydratedOutwaitsADoorThatCatchesUpForHalfAMinute` and `TestTheCoreLearnsWhichClientIsCalling`.

**Cost.** A call that is refused in the end keeps its connection for up to 115 s. Each relayed call has up to 128 more bytes.
The lab's certbot and lego now give each redirect a time limit of its own, as the real ones do. Its certbot has 90 s for its finalize and its polls together, as the real one has.

**What failed.** We had a door ask for no lease and no feed of keys while a quorum's answers took over 2 s. In sixteen bursts of 300 to 6,000 owners, the losses moved by under 3%. It was not kept.

**Still open.** A longer wait, which for certbot's finalize is over 90 s, any other client, and dehydrated behind a worker, which gives a call 28 s.
`TestKnownBugABurstThatOutlastsACallLosesOwners` loses 287 of its 300 owners even as certbot. They go on to order, and at 100 bytes a second the answers about those orders fill the links.
