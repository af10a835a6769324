# A valid certificate's standalone form could not be made from the log

**Found by** two model-run tests. One of just five validators signed the slice, and then stopped or lost its key before the close.

**Cause.** The builder used only the certificate's own window.

**Fix.** It falls back on a later window that five of the validators have signed, with a path from the tiles.

**Tests.** `TestBuilderFallsBackOnALaterWindow`.

**Open** while the fifth has not signed again: `TestKnownBugNoStandaloneFormWhileAValidatorIsGone`. The view has its signature on the slice, but not the other four's, so no public root has five. A cure would have operators and mirrors keep and serve old slices, which is a new format.
