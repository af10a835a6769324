# The steps for a stolen key could revoke the new key of sites that share one

**Found by** an independent test of the owner's tools, on real processes.

**How it showed.** The owner replaced a shared `--key`, and ran the steps for one site. The other site's timer then ordered with the new key, and that site's steps listed it too.

**Cause.** `revoke --compromised` lists every key of a directory, and cannot know which came after the theft.

**Fix.** Only in the manual: the steps now stop the timer and copy every such directory first. They then run for all the sites at once, or the later ones are down meanwhile. **Cost.** None.

**Test.** `TestStolenKeyStepsForSitesThatShareIt` follows them on real processes: at once, and in turn with a renewal between. An owner who copies later still loses the new key.

**Since then** [one command](../../decisions/stolen-keys.md) has replaced the steps, and `TestStolenCommand` their tests.
