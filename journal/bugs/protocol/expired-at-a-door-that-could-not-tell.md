# A door that could not tell called a request expired

**Found by** reading the front door against the promises.

**Cause.** A door looks up a request that is too old to submit, since the log may have it. It dropped that look-up's error. So one that was catching up or cut off
gave the final `expired` for a request that had its certificate, or `alreadyRevoked` for the owner's own revocation.

**Fix.** It answers `tryLater` until it can tell.

**Test.** `TestADoorThatCannotTellCallsNoRequestExpired`.
