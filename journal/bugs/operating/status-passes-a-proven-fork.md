# `status` exited with 0 while it held proof of a fork

**Found by** an independent test of the operator's tools. Six operators restored old backups and signed a batch again. The seventh served both windows as evidence.

**Cause.** Only a conflict among the newest windows that are served was a problem. A checked proof was always a warning.

**Fix.** A proof of conflicting windows is a problem.

**Tests.** `TestReports`: proof.

**Cost.** None.
