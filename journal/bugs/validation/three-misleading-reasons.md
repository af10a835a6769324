# Three refusals gave a reason that pointed the wrong way

**Found by** a model-run test of validation.

**Cause.** The first near miss among `dns-persist-01` records was reported, in the resolver's order. A name with no room for `_acme-challenge` was sent to the resolver. The IDNA library applies its rule for hyphens to bytes.

**Fix.** The account's own record is reported first. Such a name is refused at once for `dns-01`. The rule for hyphens is applied to characters.

**Tests.** `TestARefusalSpeaksOfTheAccountsOwnRecord`, `TestANameWithNoRoomForItsChallengeIsRefusedAtOnce`, and the table of names in package `rules`.

**Cost.** A Punycode label is decoded twice.
