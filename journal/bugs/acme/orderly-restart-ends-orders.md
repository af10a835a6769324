# An orderly restart ended the ACME calls under way

**Found by** two independent tests, of the doors and of ACME. At 20 orders a second, three restarts ended 9 to 13 of 500 clients. Real certbot exited in 11 of 12 aimed tries.

**Cause.** One context ended the listener, the orders, the node and the network together. Calls got 503, or were cut after a second with their nonces spent. A core did the same to its workers' calls.

**Fix.** The operator stops in order: it stops accepting and answers all polls, gives other calls up to 5 s, and only then stops the rest. A failure still ends everything at once.
A connection that was just answered gets 750 ms for its next call, which is served with `Connection: close`. That is longer than a client takes between two steps, and shorter than the second for which certbot sleeps.

| Option | Judgement |
|---|---|
| Only let the listener linger | Parked polls and the peers' long polls of the log would use all of it at each stop |
| Linger for a call's whole 20 s | New clients wait in the socket's queue meanwhile, and give up after 30 s |

**Tests.** `TestDoorRestartsWhileStockClientsAreInACall` (real certbot, lego, dehydrated and Caddy), `TestAStopWakesPollsAndLetsOtherCallsFinish`, `TestAStopServesTheNextCallOfAConnectionInUse`, `TestACoreThatStopsLetsItsCallsFinish`.

**Cost.** A stop takes up to 6 s, and usually under one. A call that needs over 5 s more, as with no quorum, still gets a 503. A call that crosses the closing of an idle connection is lost, as with any HTTP server.
