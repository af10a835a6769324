# Moving from another CA with --new-key destroyed its key

**Found by** an independent test of the owner's tools. The old certificate was saved as `previous.pem`, and its key was overwritten.

**Cause.** Only keys of Lantern certificates had a copy.

**Fix.** Whatever replaces or removes a file saves its key in `keys/` first.

**Test.** `TestNoKeyIsDestroyedOrExposed`.

**Cost.** Old keys stay on disk until the owner removes them.
