# One address could keep the listener full by seeming busy

**Found by** an independent test of the rule that only a silent connection is cut, which brought both bugs. With one urgent byte on each connection, nobody else was accepted for two minutes.
With calls that announced a large body, others waited 7 to 30 s.

**Cause.** The kernel counts an urgent byte that no read returns, so its connection seemed to have unread data. And net/http sleeps for half a second after it refuses a large body, which counted as the listener's own delay.

**Fix.** Listening sockets have `SO_OOBINLINE`, and so no Multipath TCP, which lacks it. A connection that is half closed waits for its client, and may be cut.

**Test.** `TestNoClientMakesItselfSeemBusy`. **Cost.** At a full listener, a client that is still sending may get a reset in place of its refusal.

**Failed at first.** Treating a failure to set the option as fatal. An independent test showed that an operator then did not start on an inherited Multipath TCP socket. On such a socket, which the shipped unit does not ask for, the urgent byte is not guarded against.
