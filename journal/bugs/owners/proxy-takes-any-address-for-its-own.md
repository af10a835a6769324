# Under `ip_nonlocal_bind`, the proxy could not reach a web server on another machine

**Found by** a model-run test of the fix that keeps a web server's local pages private. That fix caused it.

**Cause.** An address counted as the machine's own if it could be bound, so calls left from an address that is on no network.

**Fix.** It must also have a route from that address. That covers IPv4.

**Tests.** `TestAnAddressThatCanBeBoundMayBeAnothers`, which needs root.

**Cost.** One more system call for each connection.
