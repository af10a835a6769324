# Traefik's drill failed now and then on busy cores

**Found by** a model's run of the ACME drills on four cores. With six copies at once, two failed.

**Cause.** The drill starts Traefik with a certificate that is due. Traefik orders at once, while it is still loading its routers, and its own 404 failed the challenge at all seven. It tries again only at its next check, hours later.
The operators' verdict was right. An owner can meet the same at a restart, with days left for that next check.

**Fix.** The drill pauses the door until Traefik serves the site. No wait or assertion has changed.

**Test.** `TestTraefikOrdersAndServesTheWorkingCertificate` passed 18 of 18, six at once.

**Cost.** None.
