# After going back to `e9294e5`, an operator with the shipped configuration did not start

**Found by** an independent test of the runbooks, on real processes.

**How it showed.** `downgrade` succeeded, and the earlier release exited with `unknown key "workers"`.

**Cause.** `deploy/config.toml` had an empty `[workers]` table, and the runbook never had the earlier release read the configuration.

**Fix.** The table's header is a comment. For files that are installed already, and for any other new key, the runbook begins with the earlier release's `doctor`.

**Test.** The drill of going back has `e9294e5` read the shipped file. **Cost.** None.
