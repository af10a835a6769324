# An orderly stop cuts a call that is on its way (fixed in part)

**Found by** `ci/bare-quorum`, once [a restart excused no stock client](../testing/lab-excused-stock-clients.md). One certbot of 2,400 owners got `EOF` at `newAccount`.

**Cause.** A server that stopped closed each connection that had been idle for 750 ms. A call that the client has already sent is then lost, and no client repeats a POST.
By arithmetic, a client that polls every second across a round trip of 100 ms met this at one restart in ten.

**Fix.** A connection in a [reserved place](kept-connections-are-cut.md), and so a proxy's too, is served for 3.5 s after the stop begins. That outlasts certbot's sleeps of 1 and 3 s,
and each answer ends its connection. The lab now excuses no stock client at an orderly restart.

An independent test of the fix cut 5 of 60 clients between their first nonce and their first POST, so a HEAD now reserves a place too (`TestAClientThatHasFetchedANonceHasAPlace`).

**What is left.** A connection that has carried only GETs is still closed after 750 ms. A client that sleeps for longer with its connection open, as for a DNS record to spread, is cut if it calls within one round trip of the stop's end.
Any end of an idle connection has that race. To hand connections to the next process would close it for plain HTTP only, since a TLS session cannot be handed over.

**Tests.** `TestAStopServesAPollThatIsOnItsWay`, and `TestKnownBugAStopCutsACallThatIsOnItsWay` for what is left.

**Cost.** With such a connection open, a stop takes 3.5 s, and new clients wait for that long.
