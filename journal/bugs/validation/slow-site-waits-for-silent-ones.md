# A slow site waited for silent ones

**Found by** a model's review of [the fix for prompt sites](prompt-site-waits-for-silent-ones.md).

**Cause.** While silent sites had every socket, only a glance of a second passed the queue. A site that needs 5 s waited 110 s behind 2,000 of them, at 400 sockets.

**Fix.** A name that is silent at its glance may get a longer one, of a quarter of the time-out, on another thirty-second of the sockets. It must have only just come, and find one free. That site now passes within 10 s.

**What failed.** A queue for those sockets, newest first. The rest of the wave kept them busy, and the site took 6 or 13 s by chance.

| Of 30 such sites behind 8,000 silent ones, passed within 10 s | Before | After |
|---|---|---|
| No more silent ones come | 0 | 30 |
| Ten more come each second, which is nearly what the sockets take | 0 | 4 |

**Tests.** `TestASlowSiteDoesNotWaitForAWaveOfSilentOnes`. In `TestAPromptSiteDoesNotWaitForSilentOnes` the slow site answered within any time-out, even a glance's, and was last in the queue.
It now needs over 20 s and has 2,000 behind it, all of its own account. A build that sends it to the back fails.

**Cost.** Silent names are retried a third more slowly while their own sockets are full. A site that needs over a quarter of the time-out may get one visit more.

**What is left has no cure.** For its first five seconds such a site looks like a silent one, so to find it takes five seconds of a socket for every name that comes with it.
Whatever part is kept for that, enough silent names fill it. Only their accounts and doors tell them apart, and those take turns already. See `TestKnownBugASlowSiteWaitsWhileSilentOnesKeepComing`.
