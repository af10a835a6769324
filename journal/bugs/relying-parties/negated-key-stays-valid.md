# A listed key's negated point was certified, and stayed valid

**Found by** an independent test of revocation. One private key opens a point and its negation. A request for the negation in the revoking batch was included, and it and an older certificate verified for 14 days.

**Cause.** Only verdicts tested the twin. The tally and verifiers compared one hash.

**Fix.** The verifier has the whole key, and tests its negation too. The operators' decisions list both hashes, which covers every reader.

**Second fix.** `lantern watch` tests both points of each key that it is given whole. An operator's status page takes an entry's key from its archive of requests.

**Third fix.** Readers that see only entries, which have a key's hash, could not tell: the Chromium profile, a mirror's status page, and `watch` without the key. In format 3 the operators list both hashes.
In format 2, `lantern revoke --compromised` searches the log for the negated point while it waits, and once more for the batches since. If that has an entry, it signs with the negated private key and lists it too.
It reads every live batch for that, once a command. An Ed25519 key's negation has no seed, so it signs with the bare scalar.

**Still open** in format 2: a key that is listed through ACME or package `client`.

**Why no reader can cure it.** The list has SHA-256 of the key, and the entry has SHA-256 of its negation. To link the two is to invert one of them, and the log holds
neither key. Chromium has the key, but is given only indexes. So the twin's hash must come from the operators, in the signed list. That changes the tally, which
released operators would compute differently: it needs a new `tally_version`, once all seven have upgraded. Meanwhile an owner can have the operators list the key by a decision.

**Tests.** `TestAListedKeyStandsForItsNegatedPoint`, `TestADecisionListsAKeysNegatedPoint`, `TestAnOperatorsPageMarksAListedKeysNegatedPoint` and the drill `TestReadersThatHaveTheKeyMarkItsNegatedPoint`. `TestTheProfileAndAWatchMarkANegatedKey` has format 3, and the drill `TestRevokeListsAKeysTwin` the command. `TestKnownBugAListOfFormat2LacksANegatedKey` is expected to fail.

**Cost.** While any key is listed, one more parse and hash for each verification, and a read of the archive for each entry that an operator's page shows. A decision holds half as many elliptic keys.

**Failed at first.** `x509` returns a typed nil for a point off its curve, which crashed the first version. `FuzzNegated` has that case.

**Not taken.** Both hashes in an owner's list: released operators cannot parse it, and could not complete a lane that held one.
Nor was having the operators' sweep revoke such entries by index, which needs no new tally. Nothing indexes entries by key, so each operator would read all 80 million
after every batch that lists a key, and at each start. Any owner could make them do that every hour.
