# `doctor` passed settings on which the operator then exits

**Found by** an independent test of the operator's tools, on real processes.

**How it showed.** With `retain_batches = 168`, two listeners at one address, or a listener on another program's port, `doctor` exited with 0 beside the running operator. The next start failed.

**Cause.** Only opening the store checked the first. And `doctor` tries no port while the operator runs.

**Fix.** The store's check is a method of its settings, which `doctor` calls too. The configuration refuses two listeners at one address.

**Test.** Two cases of `TestFindings`. Each fails without its half of the fix. **Cost.** None.

**The busy port.** A port that is in use may be the running operator's or a stranger's, and the operator did not say where it listens.
Its admin listener now does, at `/addresses`, and so does a worker's. `doctor` tries every other address, and warns if the process does not say. `TestABusyPortIsSeenWhileTheOperatorRuns` failed before, and
`TestWorkersFindings` has the worker's case. One case is left: a listener that is widened on its own port, to an address at which a stranger has that port. These cures were not taken:

| Cure | Why not |
|---|---|
| Try the ports all the same | The operator's own are busy too, so every sound operator would fail |
| Have its health list its addresses | Health is public, and those addresses are not |
| A handshake with each listener | `Probe` dials only other operators, and workers have a protocol of their own. It must allow for keys or credentials that changed since the start, and `listen.public` may be systemd's |
| Find the socket's process in `/proc` | Linux only, and blind to another user's process |
