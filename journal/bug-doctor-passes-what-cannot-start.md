# `doctor` passed settings on which the operator then exits (one kind is open)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** With `retain_batches = 168`, two listeners at one address, or a listener on another program's port, `doctor` exited with 0 beside the running operator. The next start failed.

**Cause.** Only opening the store checked the first. And `doctor` tries no port while the operator runs.

**Fix.** The store's check is a method of its settings, which `doctor` calls too. The configuration refuses two listeners at one address.

**Test.** Two cases of `TestFindings`. **Cost.** None.

**Still open.** A port that is in use may be the running operator's or a stranger's, and the operator does not say where it listens. That would take a new field in its health, or a handshake with each listener. Neither was built.
`TestKnownBugABusyPortIsMissedWhileTheOperatorRuns` is expected to fail.
