# Beside two liars, two key changes at once still closed the account

**Found by** a model's second reading of [the earlier fix](two-key-changes-at-once.md). In a test of the account machines both changes were confirmed.

**Cause.** A door's promise to its own change never waited for a rival. Two quorums can share only two liars and that door.

**Fix.** A door counts no promise until its own wait is over.

**Tests.** `TestADoorsOwnChangeWaitsForARivalThatItHasPromised`.

**Cost.** None without a rival. No message changes.
