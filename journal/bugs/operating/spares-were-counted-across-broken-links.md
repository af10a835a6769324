# The page and `lantern status` counted spares across broken links

**Found by** a model-run test with three links down. The page said "2 can be lost", and stopping two ended issuance. The alert had it right.

**Cause.** Both counted operators whose own health was good.

**Fix.** `api.Spare` takes the least that any of those reaches, as the alert does, and names where links are down.

**Tests.** `TestLinksThatAreDownLeaveFewerToSpare`, and `links down` in the survey's `TestReports`.

**Cost.** One liar can have them warn of fewer spares than there are. It cannot make them say that issuance has stopped.
