# A peer could queue 4 GiB, and keep its place among the archive's peers

**Found by** reading the code, in an independent test with a lying operator. Neither was shown on real processes.

| Cause | Fix | Test |
|---|---|---|
| The loop's queues counted 512 messages, of up to 8 MiB each | Each peer has 16 MiB in each queue, and its stream then waits | `TestOnePeerQueuesOnlySoManyBytes` |
| The peer that last sent an outcome list was asked first for the next, even if it took 19 s for each | One that takes over a second goes last | `TestSlowPeerDoesNotStayFirst` |

**Cost.** During a slow sync, a peer's stream waits sooner.
