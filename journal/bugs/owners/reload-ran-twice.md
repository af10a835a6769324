# One `renew` ran a reload command twice

**Cause.** What the first look had changed was reloaded at once, since orders took an hour. They now take seconds.

**Fix.** Those sites join the first group of orders that end. A group is reloaded when all have ended, after a minute with no newcomer, or after ten. If a server has a certificate that is revoked or nearly over, it is reloaded at once.

**What stays.** An order that takes over a minute longer, as each does where the policy is not instant, still brings a second reload. The other choice makes a site wait up to three hours for one that is failing.

**Test.** `TestOneReloadServesARun`.
