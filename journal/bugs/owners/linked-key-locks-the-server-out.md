# Beside a linked key, a server could not be let in

**Cause.** If `key.pem` links into a closed folder, its mode says nothing of who can read it, so `server.pem` was written private. That also undid, at each renewal, an owner's `chmod g+r server.pem`.

**Fix.** In that case `server.pem` keeps the group and permission that it has, as it does with no `key.pem`. Copying the key's own mode, as the first test demanded, would give the key to a group that could not read it.

**Test.** `TestAGroupKeepsServerPEMBesideALinkedKey`.
