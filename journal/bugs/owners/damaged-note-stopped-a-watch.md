# A damaged note of a dropped request stopped `watch --site`

**Found by** a model-run review of the fixes to the owner's tools. One empty file gave exit status 2.

**Cause.** The watch had begun to read those notes, and took any error as fatal.

**Fix.** A note that cannot be read vouches for nothing.

**Tests.** `TestASiteVouchesForAnEntryThatItNeverHad`.

**Cost.** That request's entry, if it has one, raises a false alarm.
