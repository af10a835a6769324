# A revoked site's reload waited hours for another site

**Found by** an independent test of the owner's tools. Its new `server.pem` was on disk five periods before its reload ran.

**Cause.** Reloads came after every order had ended, and ran one after another.

**Fix.** Sites are reloaded and unlocked a minute after the last outcome of their batch, or at once if none is left. A command that takes over two seconds holds up no other, and no request.

**Test.** `TestAReloadWaitsForNoOtherSite`, `TestAReloadThatHangsHoldsUpNoOther`.

**Cost.** A command may run once for each batch of a run, and slow commands overlap. A site's result is printed after its reload.
