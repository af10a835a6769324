# With a pointer to a `DNSHook`, each order waited for DNS in turn

**Found by** a model-run test of `ObtainAll`. Ten orders with a wait of 4 s took 42 s.

**Cause.** Two of three places knew only the value's type.

**Fix.** A pointer to a hook or a web root is replaced by its value at the start.

**Tests.** `TestOrdersShareAWaitForDNS`.

**Cost.** A change to the hook's fields after `ObtainAll` has begun has no effect.
