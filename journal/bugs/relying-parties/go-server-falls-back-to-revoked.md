# A Go server went back to a revoked certificate when a site had no other

**Found by** an independent test of relying parties, with an RSA and a P-256 site for one name. The revoked one was presented in place of the good one.

**Cause.** With no certificate left in `certs/`, the server took the folder for another client's, and loaded `server.pem`.

**Fix.** It does not if `certs/` has a mark of revocation.

**Test.** `TestWatchFollowsFolders`. **Cost.** A site with only a revoked certificate has none, also for clients that have not heard of that. Nothing else was tried.
