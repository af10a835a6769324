# With one worker cut off, a restart of the core gave half of all ACME calls a 503

**Found by** an independent test of clients, behind the shipped HAProxy file: 5 of 6 real acme-tinys exited after their receipts.

**Cause.** While the core restarts, the balancer tries every worker. One that had had no link for 15 s answered 503 at once, which is not tried again, though the other would have kept the call.

**Fix.** Such a worker treats a call with `Lantern-Received` as any worker with no link does, and hangs up after 3 s. It answers 503 only once the call is 25 s old.

**Tests.** `TestAWorkerThatHasGivenUpHandsCallsBackUntilTheirTimeIsUp`. The tester's script now loses none of 36.

**Cost.** In a long outage of the core, a client behind that balancer gets its 503 after about 27 s, and not at once.
