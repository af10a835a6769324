# `revoke submit` exited with 0 before any signed list had the revocation

**Found by** a model-run test of relying parties. Another request had revoked the same entries in the open batch, and `lantern verify` said "Valid" until the close. `lantern revoke` did the same.

**Cause.** Three operators' `alreadyRevoked` was taken for the end.

**Fix.** The client checks the newest window's lists. If they lack something live, it reports the acknowledgement and waits for the open batch's window.

**Tests.** `TestWhatAnotherHasJustRevokedIsAwaitedInASignedList`.

**Cost.** That case waits for the close, as any other revocation does.
