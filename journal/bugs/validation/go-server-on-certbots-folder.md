# The manual had a Go server watch certbot's folder, which takes the site down for some clients at each renewal

**Found by** an independent test of relying parties. A client that lacked the new batch was sent the new certificate, and refused it.

**Cause.** That folder has only the newest certificate. Another page already said never to serve it.

**Fix.** The manual names `lantern install` in its place. **Test.** None of its own: only words changed. **Cost.** None.

**Not taken.** Keeping replaced certificates in memory. A restart would lose them, and nothing would drop one that is revoked.
