# One door's proofs stopped every receipt, and held up the close

**Found by** an independent test of the core, on real processes.

**How it showed.** The liar offered its quota of requests with wrong P-384 signatures, a millisecond each. Honest doors gave no receipt for 304 s.
Sent before a rehearsal, 50,000 made a batch 37 s late.

**Cause.** Every offer went at once into the one queue of tasks that are not urgent. Honest offers waited there, and so did the rehearsal, which has the tally's cache.

**Fix.** The node starts about 512 of a door's requests at a time. The others wait in it, where they can be shelved. A parcel that an honest operator holds does not wait.

**Not taken.** Proving nothing more for a door that has offered a bad proof: good proofs of junk cost as much. Taking turns in the operator's queue: waiting tasks would keep their parcels in memory.

**Test.** `TestOneDoorsProofsWaitForEachOther`.

**Cost.** One door's full parcels are proved two or three at a time, however many cores there are. A liar still takes one door's share of those cores.
