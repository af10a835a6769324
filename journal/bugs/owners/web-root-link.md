# A link in the web root gave only "path escapes from parent"

**Found by** a trial of the owner's tools. `request --webroot` failed where `.well-known/acme-challenge` led out of the root.

**Cause.** Such links are refused on purpose: the web server's user could plant one, and have root write anywhere.

**Fix.** The error names the link and its target, and says what to do.

**Test.** `TestWebRootNamesALinkOut` in package `client`.

**Cost.** None. Following the link was rejected for the reason above.
