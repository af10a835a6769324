# "Go back" left an operator of `5c28eba` unable to start

**Found by** a model-run test of upgrades. It exited with `unknown key "validation.acme_urls"`.

**Cause.** The steps of the upgrade add a setting, the first release refuses unknown ones, and the way back did not restore them.

**Fix.** The steps keep the former settings and units, and the way back restores them. No change to this release can make that one start.

**Tests.** None in the repository, since only the runbook changed. The script that showed it follows the runbook, and passes.

**Cost.** None.
