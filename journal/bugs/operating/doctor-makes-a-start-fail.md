# `doctor` could make an operator's start fail

**Found by** an independent test of the operator's tools. With the two run at once, a start now and then exited with "address already in use".

**Cause.** `doctor` tried each free address by listening on it for a moment.

**Fix.** It binds the address with `SO_REUSEADDR`, and does not listen. That fails in the same cases, and keeps nobody out.

**Tests.** `TestTryingAPortKeepsNobodyFromIt`.

**Cost.** An address with no host is tried for IPv4 only.
