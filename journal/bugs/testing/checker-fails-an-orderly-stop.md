# The checker failed any run with an orderly stop

**Found by** a model-run test of faults under load. It reported `P2/not-on-disk` for a signature that was on disk.

**Cause.** It took an operator to be unable to write from half a second after its SIGTERM. An operator works on while its calls finish.

**Fix.** The lab records `stopped` once the process has gone, and the rule counts from there.

**Tests.** `scenarios/ci/rolling-restart-acme.toml`, and a doctored record in which an operator signs after it has stopped.

**Cost.** None.
