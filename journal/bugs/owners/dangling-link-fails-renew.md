# A dangling link in a site's directory made `renew` exit with 2

**Found by** reading, in an independent test of the clients. The link was reported as a site that had failed.

**Cause.** The search for sites reports what it cannot follow, since that may be a site on a disk that is not mounted.

**Fix.** It passes over a link to nothing that is directly in a site's directory. Anywhere else that still fails.

**Test.** `TestADanglingLinkFailsOnlyWhereASiteCouldBe`.

**Cost.** A site that is linked from within another site's directory is not missed when it is gone.
