# One source that hid signatures had a profile mark good sites as revoked

**Found by** a model-run test of clients against lying sources. The honest source had failed once, and was then asked last for a day.

**Cause.** A Go client asks all sources when a handshake lacks a signature. A profile makes no handshake.

**Fix.** `Follow` refreshes before it writes a window that some operator has not signed.

**Tests.** `TestASourceThatHidesSignaturesIsNotTheOnlyOneAsked`.

**Cost.** While any operator is down, each window waits for one more round of the sources.
