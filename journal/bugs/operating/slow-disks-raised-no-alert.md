# Slow disks stopped issuance, and raised no alert

**Found by** a model-run test of the operator's tools. With syncs of 4 s at three operators, nothing was issued for 270 s. No alert fired, and `status` called those three `ok`.

**Cause.** Only a sync of 10 s counted as a fault. Peers lose an operator after 2 s, so they flapped, and each alert's wait began again.

**Fix.** Three probes in a row of over 2 s make the operator `impaired`, which `LanternUnhealthy` pages for.

**Test.** `TestADiskThatStaysSlowIsAProblem` failed.

**Cost.** None.

**Left.** The sound operators' health still flaps, and pulses that are read late can look like a clock's offset.
