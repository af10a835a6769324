# A listed RSA key with an unusual exponent left its usual form free

**Found by** a model's reading of the threat model. Only `5c28eba` and `e9294e5` certified such keys.

**Cause.** A list has the key's hash, which shows nothing of its modulus.

**Fix.** Listing both in `apply` would give a mix of releases two heads. So each operator that passes such a listing has its sweep send a second request, which lists the usual form.
Its proof is the owner's first request, and it passes only once the log has that. `apply` sees an ordinary listing. `3e43c57d` refuses the proof, and follows if five others grant it.

An operator keeps the duty in memory. It is lost if all that passed the listing restart within a minute, and nobody has it for a listing from before the upgrade, whose proof no archive keeps. The operators' decision lists both forms of a whole key.

**Tests.** `TestAListedRSAKeyBarsItsUsualForm`, which fails without it.

**Cost.** The usual form is listed up to a minute later. A certificate that it gets meanwhile is revoked with it.
