# A stranger's own 429s throttled somebody else's host

**Found by** an independent test of validation. Names that listed a host's IPv4 address beside their own IPv6 one held it to eight checks a second.

**Cause.** A visit was charged to the name's lowest address, and went to another.

**Fix.** A visit is charged to the whole set of its name's addresses. To share a host's pace, a name must send all its visits there.

**Test.** `TestAStrangerDoesNotSetAHostsPace`. **Cost.** A host whose tenants have different sets has a pace for each. Its [connections](second-address-lifts-a-bound.md) are still counted together.

**Not taken.** Heeding a 429 only from the lowest address: a host that says it over IPv6 would never be spared.
