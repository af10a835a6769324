# A prompt site waited for silent ones

**Found by** [a review of the tests](../acme/waits-that-tests-were-moved-off.md), which also has the two cures that failed.

**Cause.** A silent site keeps its socket for the whole time-out, and a wave of them took every socket.

**Fix.** The first of those cures sent a name that failed its short visit to the back, which cost a slow site ten minutes. Now the short visit, a *glance*, is made beside the queue and not in its place.
A name waits in both, and whichever comes first has it. Only a glance's pass counts. Glances have a thirty-second of the sockets, taken from the retries of silent names, and go newest first.

One validator, on a simulated clock, had 400 sockets and 2,000 silent requests. A prompt request took 119 s in the earlier trial. Now it and 20 challenges all pass within 2 s, and a slow site keeps its place.

**Test.** `TestAPromptSiteDoesNotWaitForSilentOnes`.

**Cost.** Silent names are retried a quarter more slowly while their own sockets are full, and a site that fails its glance gets one visit more.

**Limit.** At the defaults glances get through 375 silent names a second. Beyond that some names get none, and wait as before. So do those at a host that throttles, or that has four glances under way.
