# In an overload, every turn went to an owner who was about to leave

**Found by** `scenarios/ci/overload.toml`: the log had 1,599 entries, and owners collected 685. In `throttled-host`, three good sites were rejected.

**Cause.** The oldest place has its turn first. An owner with a deadline made a last call that the deadline cut off, so it never heard that its request was being checked, and took its response down.

**Fix.** A client makes no call to a line unless the answer can come before its deadline. A request that has had its turn may also use the last batch of its lifetime, in which doors used to call it too old.

**Test.** `TestSubmitWaitsInLine`.
