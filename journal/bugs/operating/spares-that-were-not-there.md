# `lantern_spare_operators` counted peers that heard nobody

**Found by** a model-run test of the runbooks. With two peer ports closed it was 2. A third operator was stopped, nothing was issued, and it was 1. Nearly full disks did the same.

**Cause.** It counted every peer that was heard. So did the core, which waited for their endorsements and proposals.

**Fix.** Both want [a moving echo](../../decisions/who-counts-as-up.md). Health also leaves out a peer whose pulse says that it can endorse nothing, which a nearly full disk now says too.

**What failed.** Taking a spent share of a peer's disk for a full one. A drill showed that it blames peers for one door's own spending.

**Tests.** `TestNobodyWaitsForAPeerThatHearsNothing`, `TestPeersAreToldOfAFullDisk`.

**Cost.** None. A peer whose resolver fails is still counted, and has an alert of its own.
