# A core that was back after 26 s refused the calls that had waited for it

**Found by** a model-run test of workers, with operators 250 ms apart. Four of four certbots exited at "catching up".

**Cause.** A call that was over 19 s old had one second, for a held poll and for the operator's recovery alike.

**Fix.** A late call waits for recovery for 20 s from its arrival, as any other does. Its poll is still not held anew. Five seconds of overtime would only have moved the edge.

**Tests.** `TestACallThatHasWaitedForItsCoreWaitsForItToCatchUp`.

**Cost.** A client that gives up after 30 s may time out where it got a 503.
