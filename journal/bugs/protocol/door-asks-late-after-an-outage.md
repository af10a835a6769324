# After an outage, a native request waited up to 30 s more

**Found by** the simulator, once it ran the real native door: 2 of 150 seeds with `--outage` missed the bound of 15 s from recovery to certificate.

**Cause.** A door repeats its question whenever the request has waited half as long again, up to 30 s. An operator that has restarted knows nothing until then.

**Fix.** The longest gap is 5 s. Two seeds of 800 were then still late, since a passer had restarted and the core rested 8 s between parcels. So passers are asked again as soon as 5 s have gone, and that rest is at most 4 s.

A request that three operators have said no to keeps the gap of 30 s.

**Test.** `lantern-lab sim --outage`; planted as `door-asks-late-after-an-outage`.

**Not taken.** Asking again when a peer comes up. A quick restart or a lost packet shows no such change, and a liar could have the door scan its requests at will.
