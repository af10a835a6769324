# A hung operator fails the clients that the consortium's name leads to it

**Found by** a model-run test of stock clients. With the first address's operator paused, or stopped behind its socket unit, none of seven clients got a certificate. With its port refusing, all did.

**Cause.** The kernel takes the connection, and clients try another address only if it does not.

**No fix is possible in Lantern.** The client speaks only to a machine on which none of its code is running. The manual said that clients would move on. It now asks for a name whose addresses are checked.
`TestKnownBugAHungDoorTakesConnections` shows the cause.

**Cost.** None in the code.

**Since then** the shipped units have a watchdog, which [ends a hang after 10 s](../../decisions/stepping-aside.md#the-watchdog).
