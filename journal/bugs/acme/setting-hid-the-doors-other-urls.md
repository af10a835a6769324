# With `acme.url` set, a door refused its other URLs

**Found by** model-run tests of ACME orders and of the runbooks. Clients got 401 at the URL that the consortium's directory named, and for orders from before a move.

**Cause.** The setting took the place of the policy's URL, in every policy of the history.

**Fix.** A door takes its URLs in each kept policy, its setting, and those in `validation.acme_urls`. An amendment that replaces the configured URL wins in the directory.

**Tests.** `TestDoorThatMovesByItsSettingKeepsItsOtherURLs`, `TestAnAmendmentReplacesTheSettingThatItOutdates`.

**Cost.** That list has other doors' URLs too. A call that is signed for one still needs this door's nonce.
