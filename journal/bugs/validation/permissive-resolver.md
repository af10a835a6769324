# A permissive resolver got a certificate issued against a forged record

**Found by** a review of the canary, and shown by an independent test of validation: with `val-permissive-mode: yes`, a changed CAA record in a signed zone got seven yeses. Addresses and TXT records passed too.

**Cause.** Such a resolver verifies the canary zone, and passes a forged answer as if its zone were unsigned.

**Fix.** `deploy/unbound-bogus.conf` gives unbound a zone of its own, `lantern-bogus.`, under a trust anchor that it does not match, so that its answers are bogus. Each trial of the resolver asks for that name, and an unverified
answer of any type is believed only after a SERVFAIL, and an answer with checking disabled. A public CA requires it. A lab does so if its resolver has the file's marker record.

A lab without the marker keeps the first fix, for CAA alone: where a climb's verified answers end, the parent's DS record shows whether they should have.

**Tests.** `TestAPermissiveResolverGetsNoVerdict`, `TestABrokenBogusZoneShowsNothing`, `TestUnverifiedCAAOfASignedZone`, and with real unbound `TestAPermissiveUnboundIsNotBelieved`.

**Cost.** A public operator gives no verdict until its resolver has two more files. A trial has two more queries, which never leave the resolver. unbound logs each minute that it cannot prime the anchor.
The check of CAA takes one more query for each name in an unsigned zone.

**Failed at first.** An anchor for a name that does not exist, with no zone. It worked under an unsigned root. On seven processes under a signed one, unbound took the root's signed denial over the anchor, and every operator distrusted a strict resolver.
Then a zone with no signatures: unbound fails it as lame in any mode, which passed for a refusal. Hence the made-up signatures, and the second query.

| Not taken | Why |
|---|---|
| A public name that is known to be bogus | A CA would depend on a stranger's zone |
| Calling every unverified answer under a signed zone bogus | Under NSEC3 opt-out, as in `com`, the honest proof is unverified too. The operator would have to check signatures itself, and its mistakes would refuse good sites at strict resolvers |
| Asking for NS records to tell a delegation | An independent test showed that unbound then followed a stale set to an old server |
