# An included request that was sent again was refused for good

**Found by** a model-run test of the routes, after a key change, a deactivation or the listing of its key.

**Cause.** The door asked the log only after two kinds of refusal.

**Fix.** It asks after every final one.

**Tests.** `TestAnIncludedRequestIsNotRefusedForWhatHappenedSince`.

**Cost.** A submission with a refused request waits for a round of pulses.
