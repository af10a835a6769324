# An operator said that it was ready after it had prevoted

**Found by** the simulation of the pledges, at seed 1602, before the upgrade was released.

**Cause.** Before its mark, an operator stores five statements of "ready", its own among them. If it crashed there, its own had never left, and it could go back and prevote. At the next upgrade it sent the stored one.
That could not fork the log, but could help liars to leave each release with four.

**Fix.** A start drops the operator's own stored statement, and signs it again only if it is still true.

**Test.** `TestUpgradesWithLiarsAndCrashes`. **Cost.** None. Nothing else was tried.
