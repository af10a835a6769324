# DNS records stayed up for good if a run ended just after its certificate

**Found by** reading, in an independent test of the clients. It warned once, and no later run took them down.

**Cause.** The request is forgotten when its certificate is kept, which is before the cleanup.

**Fix.** `cleanup-due` holds a dns-01 request from then until its cleanup has run to its end. The site's next order takes down what that names.

**Test.** `TestACleanupThatIsCutOffIsMadeUpFor`.

**Cost.** One more synced file for each such renewal. The records stay until the next renewal, and are not taken down if the site has left dns-01 by then.

**Not taken.** Some time for hooks after the run's end. It would not cover a kill, or many sites that share a hook.
