# `stolen` said nothing of an account key behind a link

**Found by** a model-run test of `lantern stolen`. The link was put away, and the key stayed in use at the other sites.

**Cause.** Only `--account` counted as sharing.

**Fix.** `stolen.json` records where the link led, and every run names that file.

**Tests.** `TestARecoveryThatResumes`.

**Cost.** One more field in the note. The owner must still replace that key.
