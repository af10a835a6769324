# An operator's own block on DNS over TCP was blamed on sites

**Found by** a model-run test of validation. Three firewalls let port 53 out by UDP alone. A good site with 31 TXT records was told to mend its name servers, and all three were healthy.

**Cause.** The canary's only lookup has a small answer.

**Fix.** After a lookup fails, the canary connects to four root servers by TCP, as does `doctor`. If none takes the connection and one answers by UDP, failed lookups are excused. Requests go on.

| Option | Judgement |
|---|---|
| Ask the resolver for a large answer | No zone promises one that no cache has |
| Try TCP alone | It accuses a machine that rightly has no DNS of its own, and every lab |
| **Compare TCP with UDP, if the resolver is on loopback** | Chosen |

**Tests.** `TestOnlyABlockOnDNSOverTCPAloneExcusesALookup`.

**Cost.** Up to four connections in 10 s, while lookups fail.

**What is left.** A block on a resolver that is not on loopback, or on the resolver's user or source address alone, is not seen.
The test that found the bug blocks only that address, and so still shows it. With each operator at its resolver's address, it does not.
