# `revoke --standalone` held its port until the close

**Found by** a model-run test of the owner's manual. A renewal failed meanwhile.

**Cause.** The responses came down at the receipt, and the listener stayed.

**Fix.** It listens only while they are up.

**Tests.** `TestARevocationFreesItsPortBeforeTheClose`.

**Cost.** If a second request is needed, it fails where another program has taken the port.
