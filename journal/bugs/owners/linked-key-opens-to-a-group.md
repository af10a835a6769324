# A linked key was opened to a group that could not reach it

**Found by** an independent test of the fixes to the owner's tools. `key.pem` led into a folder of mode 710 whose group was not the key's, and the key's group could read `server.pem`.

**Cause.** Any group's right to enter the folder was taken for that of the key's group.

**Fix.** The folder's group bit counts if that group is the key's, and otherwise the bit for all users does.

**Test.** `TestAFolderLetsInOnlyItsOwnGroup`.

**Cost.** A server that is in both groups gets no copy, until the key has the folder's group.
