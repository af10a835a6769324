# A door that was behind told a revoked certificate's client to come back in six hours

**Found by** an independent test of ACME clients, at an operator that was cut off and said so in its health.

**Cause.** Renewal information read "not revoked as far as I have the log" as "not revoked". A failure to read the entry counted the same way.

**Fix.** A door that lacks the newest batch, its quorum or the entry asks the client back in 15 to 30 minutes.

**Test.** `TestRenewalIsPutOffOnlyByADoorThatHasEveryRevocation`.

**Cost.** In a long outage, clients ask about 16 times as often. **Not taken.** A 503, or a minute: all clients get this answer at once, and a 503 would withhold the window.
