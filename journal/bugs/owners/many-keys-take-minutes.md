# `revoke draft` took minutes over a file of many keys

**Found by** an independent test of the operator's tools: 7 s for 50,000 keys, and over 150 s for 100,000.

**Cause.** Each key was compared with all before it, to drop repeats.

**Fix.** A set. A draft of 100,000 Ed25519 keys takes 3.8 s. One of 140,000, too many for a decision, is refused in 5.7 s, and a file over 16 MiB at once.

**Test.** `TestAFileFullOfKeysIsReadInLinearTime`.

**Cost.** A second copy of the keys in memory.
