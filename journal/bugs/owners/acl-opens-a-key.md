# An ACL on `key.pem` opened the key to its group, and locked the server out

**Found by** an independent test of the owner's tools.

**Cause.** With an ACL, a mode's group bits are the ACL's mask. They were copied as the group's permission, and the ACL was not.

**Fix.** A file that holds the key gets the ACL too, or none if `key.pem` has none. If that fails, it is its owner's alone.

**Failed at first.** A test of the fix found the same mistake for a folder that `key.pem` links into. With an ACL on either, that folder must be open to all, or the copies are the owner's alone.

**Test.** `TestAKeysACLIsKept`. **Cost.** A folder's default ACL lets nobody read a key. Nothing else was tried.
