# An orderly stop cuts a call that is on its way (open)

**Found by** `ci/bare-quorum`, once [a restart excused no stock client](bug-lab-excused-stock-clients.md). One certbot of 2,400 owners got `EOF` at `newAccount`.

**Cause.** A server that stops closes each connection that has been idle for 750 ms. A call that the client has already sent is then lost, and no client repeats a POST.
By arithmetic, a client that polls every second across a round trip of 100 ms meets this at one restart in ten.

**Not fixed,** and neither option was tried.

| Option | Judgement |
|---|---|
| Keep idle connections for the whole 5 s of the stop | Saves clients that poll every 1 to 3 s. Slower ones meet the same race at the end, and every restart keeps new clients waiting for 5 s |
| Hand idle connections to the next process | Closes the race for plain HTTP only, since a TLS session cannot be handed over |

**Test.** `TestKnownBugAStopCutsACallThatIsOnItsWay`.
