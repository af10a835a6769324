# A listed key's negated point was certified, and stayed valid

**Found by** an independent test of revocation. One private key opens a point and its negation. A request for the negation in the revoking batch was included, and it and an older certificate verified for 14 days.

**Cause.** Only verdicts tested the twin. The tally and verifiers compared one hash.

**Fix.** The verifier has the whole key, and tests its negation too. The operators' decisions list both hashes, which covers every reader.

**Still open.** For a key that its owner lists, readers that see only entries, which have a key's hash, cannot tell: the Chromium profile, `lantern watch`, and the status page's look-up by name.

**Why no reader can cure it.** The list has SHA-256 of the key, and the entry has SHA-256 of its negation. To link the two is to invert one of them, and the log holds
neither key. Chromium has the key, but is given only indexes. So the twin's hash must come from the operators, in the signed list. That changes the tally, which
released operators would compute differently: it needs a new `tally_version`, once all seven have upgraded. Meanwhile an owner can have the operators list the key by a decision.

**Tests.** `TestAListedKeyStandsForItsNegatedPoint`, `TestADecisionListsAKeysNegatedPoint`; `TestKnownBugTheProfileMissesANegatedKey` is expected to fail.

**Cost.** While any key is listed, one more parse and hash for each verification. A decision holds half as many elliptic keys.

**Failed at first.** `x509` returns a typed nil for a point off its curve, which crashed the first version. `FuzzNegated` has that case.

**Not taken.** Both hashes in an owner's list: released operators cannot parse it, and could not complete a lane that held one.
