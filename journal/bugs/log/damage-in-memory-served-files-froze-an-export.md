# A damaged list or amendment froze an export for a day

**Found by** an independent test of mirrors.

**How it showed.** One bit flipped in a running mirror's live revocation list, or in an amendment's record. Every export then failed, 15 to 20 times in a row, while the mirror reported no gap. The export's view went on accepting a certificate that had been revoked since.

**Cause.** The mirror serves both from memory, so only its scrubber found the damage, once in 24 periods. An export reads the files, and stops short of a window whose list or record it lacks.

**Fix.** A follower checks those files once a period, and writes them again from memory.

**Test.** `TestWhatIsServedFromMemoryIsMendedEveryPeriod`.

**Cost.** Mirrors and operators read their live lists once a period, at up to 4 MiB a second. An export can still fail, with an error, for one period.

**Not taken.** Letting the export use its own copy. It has none of a list that is new, and the store would have to read from outside its folder.
