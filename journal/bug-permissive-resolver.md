# A permissive resolver got a certificate issued against a forged record

**Found by** a review of the canary, and shown by an independent test of validation: with `val-permissive-mode: yes`, a changed CAA record in a signed zone got seven yeses. Addresses and TXT records passed too.

**Cause.** Such a resolver verifies the canary zone, and passes a forged answer as if its zone were unsigned.

**Fix.** The shipped file has a trust anchor for `lantern-bogus.`, which does not exist, so the root's denial of it is bogus. Each trial of the resolver asks for that name, and an unverified
answer of any type is believed only after a SERVFAIL. A public CA requires it. A lab does so if its resolver has the file's marker record.

A lab without the marker keeps the first fix, for CAA alone: where a climb's verified answers end, the parent's DS record shows whether they should have.

**Tests.** `TestAPermissiveResolverGetsNoVerdict`, `TestUnverifiedCAAOfASignedZone`, and with real unbound `TestAPermissiveUnboundIsNotBelieved`.

**Cost.** A public operator gives no verdict until its resolver has the new file. A trial has one more query. With unbound 1.17.1 and a root 30 ms away, unverified answers wait 35 ms more every 6 s, and 250 ms
once a minute, when unbound tries the anchor six times and logs that. With a root over 350 ms away, that would outlast the trial, and the lookups would be repeated. The check of CAA takes one more query for each name in an unsigned zone.

**Limit.** Someone who can cut a permissive resolver off from the root also gets a SERVFAIL. That operator is `failing` at all other times.

| Not taken | Why |
|---|---|
| A public name that is known to be bogus | A CA would depend on a stranger's zone |
| Calling every unverified answer under a signed zone bogus | Under NSEC3 opt-out, as in `com`, the honest proof is unverified too. The operator would have to check signatures itself, and its mistakes would refuse good sites at strict resolvers |
| Asking for NS records to tell a delegation | An independent test showed that unbound then followed a stale set to an old server |
