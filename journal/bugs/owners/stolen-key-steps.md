# The steps for a stolen key left the served key valid

**Found by** an independent test of the owner's tools. On a `--new-key` site they revoked `key.pem`, while `server.pem` had last week's key.

**Cause.** The steps named one key, and a site can have several.

**Fix.** `revoke --compromised` takes a site's directory and lists the key of each live certificate. The steps use that.

**Test.** `TestStolenSiteHasEveryKeyRevoked`, and the drill `TestStolenKeySteps`, which runs the manual's lines.

**Cost.** The steps have changed. Having `renew` revoke a listed key's siblings by itself was rejected: revocation cannot be undone, and the owner may know that only one key leaked.

**Since then** [one command](../../decisions/stolen-keys.md) has replaced the steps, and `TestStolenCommand` their tests.
