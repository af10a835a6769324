# A run that reached no operator did not move `server.pem` on

**Found by** a review of the [rules for a site's directory](site-directory-rules.md). A certificate that was days old stayed out of `server.pem`.

**Cause.** Such a run might not know what the last one knew: that a proof fails, or that the operators are about to revoke a certificate. So it changed nothing that it did not have to.

**Fix.** It moves on to a certificate whose standalone form verifies by the policy alone, and matches the compact form. A notice is written to a `.leaving` file in `certs/`, which also serves a run that has a window but cannot get the notice.

**Test.** `TestARunThatReachesNoOperatorMovesServerFileOn`.

**Cost.** It may move on to a certificate that has been revoked since the last run, as it may stay on one. It does not move if the signatures need a newer policy file. Earlier releases ignore the new file, and do not remove it.
