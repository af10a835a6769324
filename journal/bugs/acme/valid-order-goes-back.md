# A valid order was `processing` again, with a `Retry-After` of up to an hour

**Found by** an independent test of ACME. Its door restarted while three peers were down.

**Cause.** A node that is catching up gives no status, and that was taken for "too early to say".

**Fix.** The door then reads the archive, and takes a certificate or a rejection from it. If that lacks the batch too, `Retry-After` is at most 30 s.

**Tests.** The drill `TestDoorKeepsItsWordAcrossARestart`; `TestOperatorThatCannotReadAnOutcomeEndsNoOrder`.

**Cost.** None.

**What is left.** A door that can read neither says `processing`. A 503 would be truer, and would end every certbot that waits there.

**Since fixed.** Now that [accounts come from the log](../../decisions/accounts-from-the-log.md), a door that is behind or cannot read its log holds the poll, and then says 503. `TestADoorThatCannotCatchUpCallsNoOrderProcessing`.
