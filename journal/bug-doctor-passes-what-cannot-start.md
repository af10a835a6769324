# `doctor` passed settings on which the operator then exits (one kind is open)

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** With `retain_batches = 168`, two listeners at one address, or a listener on another program's port, `doctor` exited with 0 beside the running operator. The next start failed.

**Cause.** Only opening the store checked the first. And `doctor` tries no port while the operator runs.

**Fix.** The store's check is a method of its settings, which `doctor` calls too. The configuration refuses two listeners at one address.

**Test.** Two cases of `TestFindings`. Each fails without its half of the fix. **Cost.** None.

**Still open.** A port that is in use may be the running operator's or a stranger's, and the operator does not say where it listens.
`TestKnownBugABusyPortIsMissedWhileTheOperatorRuns` is expected to fail. These cures were weighed against the code, and none was built:

| Cure | Why not |
|---|---|
| Try the ports all the same | The operator's own are busy too, so every sound operator would fail |
| Have its health list its addresses | A new field in the API. Before an upgrade, the running release would lack it |
| A handshake with each listener | `Probe` dials only other operators, and workers have a protocol of their own. It must allow for keys or credentials that changed since the start, and `listen.public` may be systemd's |
| Find the socket's process in `/proc` | Linux only, and blind to another user's process |
