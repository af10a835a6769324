# The proxy made a web server's local pages public

**Found by** [a model's reading](../../reviews/validation-and-the-proxy-read.md) of the proxy. Debian's Apache shows `/server-status` to local visitors, and behind the proxy all were local.

**Cause.** Every call came from `127.0.0.1`.

**Fix.** The proxy binds each connection to a web server on its own machine to the machine's first outward address of that family, other than the one called. If there is none it refuses, and says where to listen. A machine with only loopback addresses has no outside visitor, and uses `127.0.0.2`.

**Tests.** `TestAVisitorDoesNotPassForTheWebServersOwnMachine`, `TestNoCallComesFromAnAddressThatCountsAsLocal`.

**Cost.** A web server that believes `X-Forwarded-For` only from `127.0.0.1` must be given the outward address. The unit needs `AF_NETLINK`. Each new connection to the web server lists the machine's addresses. A rule that grants access to the machine's own network still lets visitors in, as behind any proxy.

**Not taken.** `127.0.0.2` everywhere stops nginx's `allow 127.0.0.1`, but Apache's `Require local` takes all of 127/8. A list of refused paths misses every page that is not on it. The visitor's own address as the source needs `CAP_NET_ADMIN` and routing rules.
