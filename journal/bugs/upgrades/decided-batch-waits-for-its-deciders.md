# A batch that five had decided was not published by any five upgraded operators

**Found by** a model-run test of upgrades. Two operators upgraded early. The other five decided a batch and were killed before their signatures left. The log stood still until all five had upgraded.

**Cause.** An operator signed only a window that its own earlier log had as decided.

**Fix.** Three signatures show the decision, since one is honest. But a signature also vouches for each entry that names its signer, so on those alone three faulty operators could forge a certificate.
So the operator first fetches the staged batch. It checks that the window extends its own log by just those entries, and that its earlier log has its yes to each that names it.

It still does not sign without that log, or if the window records an amendment that it lacks. The runbook has it go back then.

**Tests.** `TestOneThatUpgradedEarlySignsADecidedBatchIfItsOwnYesesAreTrue`, which failed before.

**Cost.** Two more calls between peers. A batch is in memory while it is checked, once for each peer that is asked.
