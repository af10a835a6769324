# After the steps for a stolen key, the thief could revoke each new certificate

**Found by** an independent test of the owner's tools, with a copy of the site's directory.

**Cause.** The steps changed the certificate's key, and left `account.key`, which can revoke what it ordered.

**Fix.** They have a new account key made. The old one stays in the copy.

**Test.** `TestStolenKeySteps`, which runs the manual's lines. **Cost.** A CAA `accounturi` must be changed first. Nothing else was tried.

**Since then** [one command](../../decisions/stolen-keys.md) has replaced the steps, and `TestStolenCommand` their tests.
