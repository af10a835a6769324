# One way to choose a source

**The problem.** The owner's client, the relying party's updater, the mirror and the log's search each shuffled their sources and remembered failures in their own way: a deadline, a map of times, a field under a lock, and a map of flags. The search for the newest slice shuffled once more, and waited 5 s for each silent source in turn.

**Now** a source embeds a `choose.Standing`, and `choose.Order` is the one shuffle. Callers give only how long a failure counts, and a cost: the owner's chosen door, the mirror's measured speed, or the source that showed the newest slice. That last search uses `pace.Hedge`, so a silent source costs it a second.

**Not merged.** The owner's queue of turns obeys `Retry-After` for one job, and the mirror does not ask a resting source at all. Those are rules of their callers. One type with all of them would need options that each have one user. `logclient.Sources` only says who the sources are.

It removes no lines on balance. The gain is one rule, with one test.
