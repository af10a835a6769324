# Slow slices after an upgrade lost receipts

**Found by** the last check of the promises, in `upgrade-pause`.

**Cause.** A held request was rejected once two closes in a row were dated on time. At a period of 6 s, batch 9 was published 2.3 s after its close, batch 10 closed empty, and the first entries came in batch 11.
No window can show that a consortium has got round to a request.

| Option | Fault |
|---|---|
| More closes, or an hour of them | A slower machine or a longer backlog still loses receipts |
| End at the first batch that enters no held request | Batch 10 was one |
| Spare the requests that have five stored yeses | Operators know different yeses, and early releases gave receipts before any check |
| Reject at three final noes | Two of them can be lies, and the entry can follow the rejection |
| **Reject once five operators have renounced it** | Chosen. It costs one more call between peers |

**Fix.** The two closes are now only a site's grace. After them, an operator that cannot pass a request, or knows that too few can, gives it no more yeses. When its yeses have lapsed unused, it stores that it has renounced the request.
Any five validators would include an honest one of five renouncers. So that silent operators cannot keep a request pending for ever, one that some operator has refused is also given up after 7¾ hours of punctual closes.

**Tests.** `TestNoReceiptIsLostToTimeAlone` failed before. The three tests after it, and three planted bugs, cover the new rule. The upgrade drills pass. The simulator has its own rule for held requests, and does not model this one.

**Afterwards.** The same scenario and seed ran once more, starved: it shared three cores with `upgrade`. Again the first entries came in batch 11. No acknowledged request was rejected, and all 149 good native requests of batches 0 to 3 got certificates.
The run was still not clean. Six revocations that the earlier release had acknowledged were in no list up to batch 9, which is the checker's deadline. The three that it printed are in the list of batch 11, and the others were not looked for.
The checker also counted 430 good native requests with no certificate when the run ended, all made in later batches.

**The 430, looked for again.** That run's driver and record were not kept, so they cannot be traced. A new script had seven operators of `7b43e8ed` hold 100 requests, pause across five closes at a period of 6 s, and upgrade while 14 good requests came each second, each sent until it was answered.
On one core, also beside ten busy loops, all 420 got certificates. So they did with `3e43c57d`, so this does not reproduce the count. The held ones were in batch 7 there, and are now [in their own batch](overdue-batches-close-empty.md), which was 1.

**Reproduced, with less CPU.** In the same story, 1,200 requests came at 40 a second. The seven shared one core with some busy loops, and a request's lifetime was three periods of 6 s. Each row is one run.

| Loops | No certificate at the load's end | 12 s later | 120 s later | Their last answer |
|---|---|---|---|---|
| 10 | 238 | 0 | 0 | |
| 22 | 849 | 223 | 223 | `expired` |
| 60 | 1,200 | 1,200 | 1,200 | `expired` for 125, and none within 15 s for the rest |

None of those had been acknowledged, and none stayed `pending`. So the 430 were probably requests that [lapse on starved operators](../testing/lapses-had-no-bound.md), or that the run did not wait for. No run without the upgrade was compared.

**Two attempts at those.** The same story with 22 loops, one run each, on a later build.

| Change | Expired, of 1,200 |
|---|---|
| None | 627 |
| The door holds back no turns for fear of lapses: `Desk.hasEnough` is always false | 608 |
| The lifetime that `lantern policy` gives by default, and not the lab's 18 s | 0. All had certificates 30 s after the load |

The first was not kept, since the door's line is not the limit: the seven cannot check that many within 18 s. `TestKnownBugARequestLapsesWhileItsFifthValidatorIsStarved` stands for it.
