# An orderly stop cuts a call that is on its way

**Found by** `ci/bare-quorum`, once [a restart excused no stock client](../testing/lab-excused-stock-clients.md). One certbot of 2,400 owners got `EOF` at `newAccount`.

**Cause.** A server that stopped closed each connection that had been idle for 750 ms. A call that the client has already sent is then lost, and no client repeats a POST.
By arithmetic, a client that polls every second across a round trip of 100 ms met this at one restart in ten.

**Fix.** A connection in a [reserved place](kept-connections-are-cut.md), and so a proxy's too, is served for 3.5 s after the stop begins. That outlasts certbot's sleeps of 1 and 3 s,
and each answer ends its connection. The lab now excuses no stock client at an orderly restart.

An independent test of the fix cut 5 of 60 clients between their first nonce and their first POST, so a HEAD now reserves a place too (`TestAClientThatHasFetchedANonceHasAPlace`).

**What that left.** A client that sleeps for longer with its connection open, as for a DNS record to spread, is cut if it calls within one round trip of the stop's end.
Any end of an idle connection has that race. To hand connections to the next process would close it for plain HTTP only, since a TLS session cannot be handed over.

**Tests.** `TestAStopServesAPollThatIsOnItsWay`, and those below.

**Cost.** With such a connection open, a stop takes 3.5 s, and new clients wait for that long.

## The answer that goes ahead

The race cannot be removed, but its loser can be told. Before it closes an idle ACME connection, the server writes a `badNonce` answer that nobody has asked for, with the nonce of its last answer.
A client whose call is on its way reads that as the call's answer, and sends the call again on a new connection, which waits in the socket's queue for the next process. An idle client drops the bytes with the connection.

| Option | Judgement |
|---|---|
| Close after each answer that a long sleep may follow | Two more handshakes for every order |
| Send 408, as HTTP suggests | By their sources, certbot and lego exit on it |
| **Send `badNonce`** | The one answer on which RFC 8555 has every client repeat a POST. The call was not read, so to repeat it is safe |

The same answer goes ahead of an eviction and of the idle time-out. So an ACME connection no longer needs a reserved place to be kept, where a provider's connections beyond the first 146 each paid a handshake for every call.
That goes only for TLS connections that no proxy has used, since dehydrated does not heed `badNonce`, and may share a proxy's.

**A mistake on the way.** Three scenarios then lost a dehydrated or two to this answer. We blamed evictions, narrowed the rule above, and saw one pass. A later run had thousands of such answers and no eviction at all.
For a HEAD, net/http begins a read before the handler runs, and ends it with a deadline. That was taken for the idle time-out (`TestAReadThatACallOvertakesDoesNotEndTheConnection`).

**Tests.** `TestAStopHasACallThatIsOnItsWaySentAgain`, `TestAProvidersConnectionsAreKeptUntilACrowdNeedsTheRoom`, and real certbot in `TestADoorChangesItsLimitsRestartsAndDies`.

**What is left.** dehydrated, which keeps no connection of its own, can still meet a stop on a proxy's. A connection that has carried only GETs is closed after 750 ms with no answer.
Go's client also logs a line about the answer that it did not ask for.

## A GET or a HEAD

No client repeats those at a 400. The answer that goes ahead now has the status 307 and `Location: #`, which leads to the call's own URL, whatever that was. Its body is still `badNonce`, for a client that follows no redirect.
Real certbot 2.1 and lego 4.9 repeated a GET, a HEAD and a POST at a mock that answered so.

**Test.** `TestAStopHasAGETOrHEADThatIsOnItsWaySentAgain`. **Cost.** A client that follows no redirect, and heeds `badNonce` only with status 400, no longer repeats its POST.

dehydrated repeats nothing, and a server cannot know that a call is on its way, so only its proxy can help it: `TestKnownBugAStopCutsACallThatIsOnItsWayFromAProxy`.
