# A listed key's negated point was certified, and stayed valid

**Found by** an independent test of revocation. One private key opens a point and its negation. A request for the negation in the revoking batch was included, and it and an older certificate verified for 14 days.

**Cause.** Only verdicts tested the twin. The tally and verifiers compared one hash.

**Fix.** The verifier has the whole key, and tests its negation too. The operators' decisions list both hashes, which covers every reader.

**Second fix.** `lantern watch` tests both points of each key that it is given whole. An operator's status page takes an entry's key from its archive of requests.

**Third fix.** Readers that see only entries, which have a key's hash, could not tell: the Chromium profile, a mirror's status page, and `watch` without the key. In format 3 the operators list both hashes.
In format 2, `lantern revoke --compromised` searches the log for the negated point while it waits, and once more for the batches since. If that has an entry, it signs with the negated private key and lists it too.
It reads every live batch for that, once a command. An Ed25519 key's negation has no seed, so it signs with the bare scalar.

**Fourth fix.** That left a key that was listed in format 2 through ACME, package `client` or an earlier command. No reader can cure it: the list has SHA-256 of the key, the entry has SHA-256 of its negation, and the log holds neither key.
But each operator's archive has the revocation, with the whole key. So after an upgrade the sweep reads those, searches the live batches of formats 1 and 2 for their negations, and revokes what it finds by index.
Such a revocation needs no authority, since verifiers refuse the entry already. It is in the first or second window after the upgrade. The operators' decisions have had both points in every release.

**Tests.** `TestAListedKeyStandsForItsNegatedPoint`, `TestADecisionListsAKeysNegatedPoint`, `TestAnOperatorsPageMarksAListedKeysNegatedPoint` and `TestTheProfileAndAWatchMarkANegatedKey`.
`TestAListOfFormat2GainsANegatedKeysEntries` and the upgrade drill's "a negated key" have the fourth fix. They replace a test that was expected to fail, which asked the cure of the reader alone.

**Cost.** While any key is listed, one more parse and hash for each verification, and a read of the archive for each entry that an operator's page shows. A decision holds half as many elliptic keys.

**Failed at first.** `x509` returns a typed nil for a point off its curve, which crashed the first version. `FuzzNegated` has that case.

**Not taken.** Both hashes in an owner's list: released operators cannot parse it, and could not complete a lane that held one.
A sweep by index was first turned down, since any owner could have made each operator read all 80 million entries every hour. After the upgrade no such list or entry can be added, so it is one reading at each start, for one window's length, and only if an owner had listed an elliptic key.
Listing every such key's negation would spare that reading. It would take a new kind of request, and up to a whole window's worth of the owners' room in the lists, for keys of which hardly any has an entry.
