# After an outage, a native request waited up to 30 s more

**Found by** the simulator, once it ran the real native door: 2 of 150 seeds with `--outage` missed the bound of 15 s from recovery to certificate.

**Cause.** A door repeats its question whenever the request has waited half as long again, up to 30 s. An operator that has restarted knows nothing until then.

**Fix.** The longest gap is 5 s. **Cost.** A silent site's request is sent to each peer six times as often. The peer starts no second check.

**Test.** `lantern-lab sim --outage`; planted as `door-asks-late-after-an-outage`.

**Not taken.** Asking again when a peer comes up. A quick restart or a lost packet shows no such change, and a liar could have the door scan its requests at will.
