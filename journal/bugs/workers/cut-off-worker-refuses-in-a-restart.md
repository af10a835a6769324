# With one worker cut off, a restart of the core gave half of all ACME calls a 503

**Found by** an independent test of clients, behind the shipped HAProxy file: 5 of 6 real acme-tinys exited after their receipts.

**Cause.** While the core restarts, the balancer tries every worker. One that had had no link for 15 s answered 503 at once, which is not tried again, though the other would have kept the call.

**Fix.** Such a worker treats a call with `Lantern-Received` as any worker with no link does, and hangs up after 3 s.

**What failed.** At first it still answered 503 to a call that was 25 s old. A held poll is nearly that old when the core crashes, so an independent test of the fix lost 5 of 42 clients in a crash of 7 s.

**Tests.** `TestAWorkerThatHasGivenUpHandsCallsBack`. The script that showed it now loses none of 36.

**Cost.** In a long outage of the core, a client behind that balancer gets the balancer's error after about 33 s, and not a 503 at once.
