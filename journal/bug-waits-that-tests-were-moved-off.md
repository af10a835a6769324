# Four delays that tests had been moved off (open)

**Found by** a review of how the tests had changed. Each test, put back in its first form, fails. None shows a wrong answer. No fix was tried this time.

| How it shows | Cause | What is known about a fix | Test |
|---|---|---|---|
| An ACME order waits for its turn for over 200 s | The door takes it on an estimate, and gives no turn without room | Forcing the turn cut `ci/acme-slow-validators` from 228 certificates a batch to 8 | `TestKnownBugAnOrderWaitsLongerThanItsClient` |
| A prompt site waits behind silent ones | Each silent site keeps its socket for the whole time-out | A quick first look at each site caused rejections | `TestKnownBugAPromptSiteWaitsForSilentOnes` |
| An ACME challenge waits for a socket | No sockets are kept for challenges | It gets the next one that is free | `TestKnownBugChallengesWaitForASlotThatASilentSiteHas` |
| In `ci/hard-day-native`, 11 of 900 good requests are told to come back | A call that has some receipts is held for only a quarter as long | Holding it longer delays those receipts | `TestKnownBugARequestIsPutOffForItsCallsOtherReceipts` |

A fifth was no delay: [a lying door can hand out a certificate that does not verify](bug-lying-door-hands-out-bad-certificate.md).

**The ACME order's wait has no cure.** The door must answer `newOrder` before it can know that the room will go, and a reservation would not make a stalled operator check.
From then on the client waits a bounded time, and `valid` needs five checks. The door can keep it waiting, fail it, or force its turn. The second loses it sooner, and the third takes the time of orders that have had their turns, as measured above.
