# One renew by hand made the timer's --reload miss a change

**Found by** an independent test of the owner's tools. The server kept a revoked certificate while each run exited with 0.

**Cause.** `reload-due` was written only by a run that knew of a command, and removed by any run whose own commands had succeeded.

**Fix.** It is always written. The file `reloaded` lists the commands that have run since, so another run's command is still owed.

**Test.** `TestAReloadStaysOwed`.

**Cost.** A command that is new to a site runs once without a change. A site with no command keeps its `reload-due`.
