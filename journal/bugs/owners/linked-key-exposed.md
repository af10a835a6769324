# A change of key showed a linked key to every user

**Found by** a second independent test of the owner's tools. `key.pem` was a link to a file of mode 644 in a closed folder. While the key changed, any user could read it in `.switch/old/`.

**Cause.** Copies took the mode of the file, though it was the folder that guarded it.

**Fix.** `stageOld` stages a link as a link. `writeSecret` gives the group no permission that a closed folder withholds.

**Test.** `TestALinkedKeyIsNoEasierToRead`.

**Cost.** A server that read `server.pem` only through such a group needs the folder opened to that group.
