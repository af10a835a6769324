# A batch that five had decided is not published by any five upgraded operators (open)

**Found by** a model-run test of upgrades. Two operators upgraded early. The other five decided a batch and were killed before their signatures left. The log stood still until all five had upgraded.

**Cause.** An operator signs only a window that its own earlier log has as decided.

**Considered, and not built.** The early two could sign on three signatures, of which one is honest. But a signature also vouches for each entry that names its signer, so three faulty operators could then forge a certificate, where today it takes five.
They must first fetch the staged batch and check those entries against their own lanes. That is left to try. Going back to the earlier release is open to all, since nobody has pledged; that was not run for this case.

**Tests.** `TestKnownBugADecidedBatchWaitsForAllItsDeciders` is expected to fail.
