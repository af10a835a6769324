# One flipped bit in `accounts.db` crashed the whole operator

**Found by** independent tests of storage and of ACME. A branch page named itself as a child, and the operator died of a stack overflow: while running, and at every start.

**Cause.** bbolt's search recurses with no bound, and Go cannot recover from that.

**Fix.** Each read and write first follows the key's path itself, to a depth of 64. The scrub uses only such look-ups, and no cursor.

**Test.** `TestAPageThatIsItsOwnChildIsDamage`. **Cost.** One `pread` for each level, at most five, for each look-up that misses the cache. The store knows the layout of a branch page.

**Not taken.** A walk at the start misses a flip while running. Setting the file aside after two deaths would erase deactivations everywhere in a shared crash loop.
