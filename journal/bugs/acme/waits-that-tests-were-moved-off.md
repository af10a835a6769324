# Four delays that tests had been moved off

**Three are fixed:** `TestAnOrderHasItsTurnBeforeItsClientGivesUp`, `TestAPromptSiteDoesNotWaitForSilentOnes` and `TestARequestIsNotPutOffForItsCallsOtherCertificates`. The test of the challenge that waits for a socket was deleted in 808e1011. A slow site still waits for one: `TestKnownBugASlowSiteWaitsWhileSilentOnesKeepComing`. The rest is as it was written then.

**Found by** a review of how the tests had changed. Each test, put back in its first form, fails. None shows a wrong answer.

| How it shows | Cause | What is known about a fix |
|---|---|---|
| An ACME order waits for its turn for over 200 s | The door takes it on an estimate, and gives no turn without room | Forcing the turn cut `ci/acme-slow-validators` from 228 certificates a batch to 8 |
| A prompt site waits behind silent ones | Each silent site keeps its socket for the whole time-out | A quick first look at each site caused rejections |
| An ACME challenge waits for a socket | No sockets are kept for challenges | It gets the next one that is free |
| In `ci/hard-day-native`, 11 of 900 good requests are told to come back | A call that has some receipts is held for only a quarter as long | Holding it longer delays those receipts |

A fifth was no delay: [a lying door can hand out a certificate that does not verify](lying-door-hands-out-bad-certificate.md).

**The ACME order's wait has no cure.** The door must answer `newOrder` before it can know that the room will go, and a reservation would not make a stalled operator check.
From then on the client waits a bounded time, and `valid` needs five checks. The door can keep it waiting, fail it, or force its turn. The second loses it sooner, and the third takes the time of orders that have had their turns, as measured above.

## Tried for silent sites

One validator, on a simulated clock, had 400 slots and 2,000 silent native requests. Then came one request or challenge of each kind. A slow site answers in 5 s.

| Time to a yes | Prompt request | Slow request | Prompt challenge | Prompt challenge, if the silent ones are challenges |
|---|---|---|---|---|
| As it is | 119 s | 124 s | 29 s | 119 s |
| While three quarters of the slots are taken, a first visit gets 1 s, and is then repeated without blame | 11 s | 725 s | 0.2 s | 12 s |
| A sixteenth of the slots is kept for challenges | 119 s | 154 s | 0.2 s | 119 s |

Neither was kept. The first cannot tell a slow site from a silent one, so it waits with all of them: for 33 minutes, if they are challenges. Before its visit a prompt site looks the same too, so some good site must wait or be cut short.

The second helps only beside native requests, since silent challenges fill the reserve. It takes a sixteenth from every large batch, and the pool no longer says that it is full, which two tests caught.
A reserve that doors count in their [marks](../../decisions/sockets-by-standing.md) could still cure that half. It was not built.

## Tried for the request that is put off

Holding the call for its whole time cures it. The call's other receipts then wait four times as long, 60 s against 15 in `TestRequestIsPackedOnlyWhileItsOwnerCalls`, and the API promises the quarter.
A call has one answer, so it cannot both bring a receipt within the quarter and wait longer for another. A client that sends each request in a call of its own has neither wait.

## Overdue orders

To force every late order's turn lets junk and overload take all the validators' time. To force a few does not. An order that has waited 200 s now goes with no room, oldest first, unless its owner stands as failed or no quorum is able.
Such orders get a seventh of a crawl, which is four names a second, and an eighth of the door's recent turns.

| Option | Judgement |
|---|---|
| Overdue orders go first whenever there is room | A flood is all admitted in its first 100 s, and would then keep good owners waiting for minutes |
| **A bounded part, with or without room** | Chosen |

`TestAnOrderHasItsTurnBeforeItsClientGivesUp` replaces its test. If the operators stay out of room while more orders than that fall due, the rest still outwait their clients, and that has no cure.
