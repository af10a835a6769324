# `status --mirror` called a mirror with gaps ok

**Found by** an independent test of the operator's tools. The mirror had the newest window, and lacked three live batches.

**Cause.** Only its view was read.

**Fix.** It is also asked for its health, and is `impaired` if that names a problem.

**Tests.** `TestAMirrorWithGapsIsNotOK`.

**Cost.** One more call. It is the mirror's own word: `lantern audit` checks.
