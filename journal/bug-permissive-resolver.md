# A permissive resolver got a certificate issued against a forged CAA record

**Found by** a review of the canary, and shown by an independent test of validation: with `val-permissive-mode: yes`, a changed CAA record in a signed zone got seven yeses.

**Cause.** Such a resolver verifies the canary zone, and passes a forged answer as if its zone were unsigned.

**Fix, in part.** The shipped file turns the mode off. Where a CAA climb's verified answers end, the operator asks for that name's DS record. If the parent proves
that the name heads a signed zone, or a verified answer shows it to be inside one, the lookup fails as it would at a strict resolver. That fails one name and never the operator, so an odd zone cannot stop it.

**Still open.** A forged address or TXT record, and, below the top of a zone, a CAA record whose forger also spoils the operator's further queries. There an unverified answer can be honest: an unsigned delegation, an alias, or a wildcard or denial under
NSEC3 opt-out. A forger can mimic each, and spoil the queries that would tell them apart. Only validating DNSSEC in the operator itself would close that.

**Tests.** `TestUnverifiedCAAOfASignedZone`; `TestKnownBugPermissiveResolverPassesAForgedAddress` is expected to fail.

**Cost.** One more query, after the others, for each name in an unsigned zone.

**Not taken.** A name that is known to be bogus as a second canary: a CA would depend on a stranger's zone.

**Failed at first.** Asking for NS records to tell a delegation. An independent test of the fix showed that unbound then followed a stale set to an old server. It asks for SOA.
