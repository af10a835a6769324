# A relative webroot or dns_hook started from the working directory

**Found by** an independent test of the owner's tools. A renewal passed by hand and failed under the timer, and `./hook.sh` was that of whatever directory `renew` ran in.

**Cause.** Only `key` and `account` were joined to the site's directory.

**Fix.** These are too. A bare program's name is still looked for in `PATH`.

**Test.** `TestNoSettingIsDropped`.

**Cost.** A file that relied on the working directory needs the full path.
