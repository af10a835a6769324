# `revoke --compromised DIR` ended before any signed list had the key

**Found by** a model-run test of the owner's manual. Another request had listed the key in the open batch. The command exited with 0, and `verify` still passed the certificate.

**Cause.** The operators' "already revoked" counted as done.

**Fix.** Such a key is awaited in the open batch's list, also by `stolen`.

**Tests.** `TestAKeyThatAnotherHasJustListedIsAwaited`.

**Cost.** The command waits for the close, needlessly if it could get no current window at its start.
