# `revoke --compromised DIR` exited with 1 after it had succeeded

**Found by** a model's reading of the command. It did so if only the log had a live certificate for the directory's keys.

**Cause.** It complained of having no certificate before it searched the log.

**Fix.** It searches first.

**Tests.** The drill `TestStolenCommand`.

**Cost.** A directory with no certificate is reported only after a search of the log.
