# A stopped request overwrote a later edit of `renewal.toml`

**Found by** a model-run test of a site's directory. The timer finished the request, and recorded its flags over the edit. `reload` was lost, and nginx's certificate expired while every run exited with 0.

**Cause.** The settings in `pending.json` always won.

**Fix.** `pending.json` has a hash of what the file said when the request began, leaving out `ordinary`. If that has changed, also while the command runs, the file wins, with a warning. A request that an earlier release left has no hash, and wins as before.

**Tests.** `TestTheLaterOfARequestAndAnEditCounts`.

**Cost.** An edit during a request drops that request's flags, so the owner must give them again.
