# A Go server that was out of files for a moment forgot every site's certificates

**Found by** an independent test of the owner's tools. With its open files used up by idle connections, 23 of 40 handshakes failed for want of a certificate.

**Cause.** When the top folder could not be listed, the folders in it were taken to have been deleted.

**Fix.** They stay until their folder can be listed and lacks them.

**Test.** `TestWatchFollowsFolders` in package `mtctls`.

**Cost.** A site that is deleted during such a fault is served until the fault ends.
