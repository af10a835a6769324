# The proxy made a web server's local pages public

**Found by** [a model's reading](../../reviews/validation-and-the-proxy-read.md) of the proxy. Apache's `/server-status` with `Require local` gave 200 to every visitor.

**Cause.** Every call came from `127.0.0.1`.

**Fix.** A web server on the same machine is called from `192.0.0.8`, or `100:0:0:1::8` over IPv6. The unit puts those on the loopback device, and so does a proxy that runs as root. A first fix left that to the owner, which broke the manual's command, and had no address for `[::1]`. Without one, a proxy that others can reach does not start, and says what to run. `--from` is for a machine that cannot have it.

**Tests.** `TestNoCallComesFromAnAddressThatCountsAsLocal`, `TestCallsComeFromTheAddressThatIsKeptForThem`, `TestRootNeedsNoSetUpToCallFromOutside`.

**Cost.** The address stays until the next boot. An upgrade needs the new unit, and a proxy that is not root needs one command. A web server that believes `X-Forwarded-For` only from `127.0.0.1` must be given the new address.

**Tried, and undone.** Calls came from the machine's first outward address, which needs no setting up. A model-run test of that change showed that on a machine in 10/8 every visitor then passed nginx's `allow 10.0.0.0/8`,
which had kept them out before. With `--to 0.0.0.0`, source and target were also the same, which Apache calls local. Any address that the machine already has may be in some rule.

**Not taken.** `127.0.0.2` stops nginx's `allow 127.0.0.1`, but Apache's `Require local` takes all of 127/8. A list of refused paths misses every page that is not on it. The visitor's own address as the source needs routing rules.
