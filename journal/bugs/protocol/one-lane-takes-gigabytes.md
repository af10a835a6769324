# One liar's lane took 3.4 GiB of memory

**Gone.** The code that had this fault was deleted in [the switch to slices](../../decisions/the-switch.md), and its test with it. The rest is as it was written then.

**Found by** an independent test with a lying operator, on real processes.

**How it showed.** A lane within its cap held 980 parcels of 1 MiB, full of long names. An honest operator went from 35 to 3,448 MiB, and stayed there.

**Cause.** The cap allows 1 GB of parcels, and each was kept three times: as the message, as parsed requests, and as the subjects of entries.

**Fix.** Each source of parcels has a desk of a thirty-second of `capacity`. What falls off it, and has no honest holder, is shelved: only its IDs and key hashes
stay. A check reads the requests back from the write-ahead log, and so does the tally, for those with enough yeses. A parcel is shelved only once it is on disk.
The operator then peaked at 645 MiB.

| Option | Verdict |
|---|---|
| Drop the parsed requests alone | Leaves 1 GB a lane |
| Drop the subjects for good | The tally may take a request from a liar's copy, so operators would crash or differ |
| Refuse such lanes | An upgraded operator could never complete a lane that a released one reports |
| Check proofs again after shelving | A liar's reminders would keep the cores busy. The result and each request's weight are kept |

**Tests.** `TestALiarsParcelsAreShelved`, `TestAParcelIsShelvedOnlyOnceItIsOnDisk`. The tally's scripted tests shelve every parcel, and the simulator shelves many.

**Cost.** A tally may read from disk, and a damaged parcel there stops the operator, as it does for a check.

**Left open then.** A lane of a million parcels of one request each takes about 760 MiB, and not 265: `TestALaneOfTinyParcelsFitsItsMemory` was expected to fail. The cap
cannot count parcels until no released operator is left to report such a lane.

| Tried | Result | Kept |
|---|---|---|
| Nothing | 857 MiB | |
| Shrink the map of awaited parcels as they come (`TestParcelsThatHaveComeTakeNoRoomAsAwaited`) | 756 MiB | Yes |
| Also key both maps of parcels by 8 bytes, with no care for collisions | 662 MiB | No |
| Also drop all of the node's own state for a parcel, as a lower bound | 439 MiB | No |
| Take only 500 holds of a lane unasked. An honest door packs at most five parcels a second that are not full | None of 5,000 parcels before the close, and all within 5 s of the liar's report | No |

So no trimming reaches the cap while the tally reads parcels from memory. Declining only moves the download into the close, where the peak is. Nor does a lane of tiny parcels show a liar:
honest operators hold what a lying door offers, up to a third of `capacity`.
