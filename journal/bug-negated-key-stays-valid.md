# A listed key's negated point was certified, and stayed valid

**Found by** an independent test of revocation. One private key opens a point and its negation. A request for the negation in the revoking batch was included, and it and an older certificate verified for 14 days.

**Cause.** Only verdicts tested the twin. The tally and verifiers compared one hash.

**Fix.** The verifier has the whole key, and tests its negation too. The operators' decisions list both hashes, which covers every reader.

**Still open.** For a key that its owner lists, readers that see only entries, which have a key's hash, cannot tell: the Chromium profile, `lantern watch`, and the status page's look-up by name.

**Tests.** `TestAListedKeyStandsForItsNegatedPoint`, `TestADecisionListsAKeysNegatedPoint`; `TestKnownBugTheProfileMissesANegatedKey` is expected to fail.

**Cost.** While any key is listed, one more parse and hash for each verification. A decision holds half as many elliptic keys.

**Failed at first.** `x509` returns a typed nil for a point off its curve, which crashed the first version. `FuzzNegated` has that case.

**Not taken.** Both hashes in an owner's list: released operators cannot parse it, and could not complete a lane that held one.
