# A kill in a change of key made a relative link absolute

**Found by** a review of the owner's tools. After the next run, `key.pem` led to the link's final target by its full path, which breaks if the tree is moved, or mounted elsewhere in a container.

**Cause.** The link was staged by its resolved path, and the staged link was put back.

**Fix.** It is staged with its own text, behind `../../` if that is relative, and put back with that text.

**Test.** `TestASwitchThatIsCutOffLeavesALinkAsItWas`. **Cost.** None.
