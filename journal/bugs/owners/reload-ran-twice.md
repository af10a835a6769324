# One `renew` ran a reload command twice

**Cause.** What the first look had changed was reloaded at once, since orders took an hour. They now take seconds.

**Fix.** Those sites join the first group of orders that end. A group is reloaded when all have ended, after a minute with no newcomer, or after ten. If a server has a certificate that is revoked or nearly over, it is reloaded at once.

That still reloaded a site twice if its order took over a minute, as each does where the policy is not instant. Now a site with an order is reloaded only after it, unless its server cannot wait.

**Cost.** While its own order drags on, for three periods at most, a server keeps a certificate that has over a day left. A command that sites share still runs once for each group.

**Tests.** `TestOneReloadServesARun`, `TestOneRenewalReloadsOnce`.
