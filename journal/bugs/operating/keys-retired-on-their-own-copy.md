# `amend retired` passed on the operator's own copy

**Found by** reading, in an independent test of the operator's tools.

**Cause.** One source's copy of the late signatures was enough, and the operator itself is a source. One that had left was not checked at all. The runbook then lets its disk go, which may have the only copy of a signature that standalone certificates need.

**Fix.** Three other operators must show the signatures, so that an honest one has them to pass on. It asks the operators even with `--source`, which may be the operator itself under another name. One that has left is excused only the windows that its own copy shows it never signed.

**Test.** `TestOldKeysAreKeptUntilThePeersHaveTheirSignatures`.

**Cost.** The command must reach three operators. For one that has left, it fails for up to 14 days if that is down and missed a window, or if its peers stopped following it before they had its last signature.
