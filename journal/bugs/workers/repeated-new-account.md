# A `newAccount` that was repeated after a worker's loss crashed certbot

**Found by** an independent test of the doors, with real certbot: 4 of 4.

**Cause.** The repeat ran again, found the account that its first run had made, and said 200 in place of 201. A new order that replaces a certificate, a deactivation, a key change and a revocation could meet their own work too.

**Fix.** For those calls the core keeps a success until the client has it, and gives it to the repeat, which waits for the first run if need be. Polls and failures are served again, since their answers go stale.

**Tests.** `TestARepeatOfACallThatActsOnceGetsTheLostAnswer`.

**Cost.** A copy of each such answer, within the worker's share of memory.
