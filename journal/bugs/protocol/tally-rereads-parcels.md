# A liar made the tally read a parcel for each entry

**Found by** an independent test of the core's fixes. A liar had its good parcels shelved, and then held copies
that took a request from each in turn. A close of 2,048 entries took 1.6 CPU-seconds, not 0.1.

**Cause.** The tally kept only the last parcel that it had read back. But a liar's copies can set the order of
entries, and of revocations.

**Fix.** The tally first notes what it needs, reads each shelved parcel once, and keeps only those requests
(`tally/shelved.go`). No result changes.

**Not chosen.** Putting a parcel's contents back once an honest operator holds it. An operator may learn of
that only from the cut. Keeping whole parcels during a tally would let one entry in each hold a lane of junk in memory.

**Test.** `TestAShelvedParcelIsNotReadForEachRequest`.

**Cost.** One more pass over the entries that have changed since the last rehearsal. It was not measured at full size.
