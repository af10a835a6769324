# --new-key was dropped if cert.pem was missing

**Found by** an independent test of the owner's tools. The old key was certified again, with no note.

**Cause.** The flag counted only if `cert.pem` existed, to spare the key of an unfinished first request.

**Fix.** A first request with the flag makes `next.key` like any other, so there is no exception.

**Test.** `TestTheKeyChanges`.

**Cost.** An unfinished first request of an earlier release with `--new-key` starts anew.
