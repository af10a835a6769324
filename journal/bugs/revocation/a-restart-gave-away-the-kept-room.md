# A door's restart gave away the room for keys that is kept for small domains

**Found by** a model-run test of ACME clients. A provider listed 8,487 keys at one door, and got 429. After that door's restart it listed 566 more, and a domain that had never listed one got 503.

**Cause.** The door's count of the open half was only in memory. The operators' ledgers are on disk, and have one pool.

**Fix.** A door starts from what its own ledger says that it owes.

**Test.** `TestARestartKeepsTheRoomForSmallDomainsKeys` failed before.

**Cost.** None.

**What is left.** By reading, a restart still lets each domain have its three kept keys again, and each address its part of the list. A door with a lost disk starts from nothing.
