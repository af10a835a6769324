# During an upgrade, key changes held up every other account at their door

**Found by** an independent test with three of seven operators upgraded. While eleven key changes waited at an upgraded door, a registration there got 503 after 20 s, and so did the door's health.

**Cause.** An earlier release drops a whole packet that has a claim. All that was lost with it was sent again in one packet with the claim. When the change failed, the door took those peers to be silent.

**Fix.** A claim goes in a packet of its own, in its place in the order. One that fails counts no peer as silent. In the same run, 130 of 130 registrations then took under 0.2 s, and health stayed 200.

**Test.** `TestAKeyChangeDuringAnUpgradeHoldsUpNothingElse`. **Cost.** Up to two more packets to each peer for a key change. Nothing else was tried.
