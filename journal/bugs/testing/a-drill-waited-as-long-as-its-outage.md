# A drill's patience was as long as its own outage

**Found by** a model's run of the drills. `TestOutcomeOutlivesAnOutageAndALostDisk` gave up on a window just as the quorum came back.

**Cause.** If the standalone certificate existed before the kills, the 20 s for the window began with the outage, which lasts 20 s too.

**Fix.** They begin when the outage ends, as they always did in the other case. The status is still polled during it, and a failed restart now fails the drill.

**Cost.** None.
