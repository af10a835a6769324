# The manual's way to revoke with no outage took a site down for hours

**Found by** an independent test of the owner's tools. It got a new certificate first, as told, and revoked the old one, which `server.pem` keeps for a day.

**Cause.** The manual left out a step. `lantern revoke` is given a file, and does not know the site.

**Fix.** The manual says to wait that day, or to run `lantern renew` at once. That run moves `server.pem` on, as the steps for a stolen key rely on.

**Test.** None of its own: only words changed. **Cost.** None.
