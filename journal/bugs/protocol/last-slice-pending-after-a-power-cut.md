# After a power cut, the last slice's entries were pending again

**Found by** [the check of the promises](../../reviews/promises-checked-after-scaling.md), in `power` at f70f0f99. A door gave a certificate, and all six honest operators lost power at that moment.
Two seconds later, the same door called the request `pending`, for under a tenth of a second. The API says that `included` is final.

**Cause.** This is what [the earlier fix](included-then-pending-after-a-start.md) left. It lets the log be one slice behind the core, which is how every new slice looks.
After a start, the last slice looks the same, though its entries may have been acknowledged.

**Fix.** An operator notes the last slice that it had decided when it started. Until it has that one's signatures, it answers `tryLater` for an entry that it cannot prove.

**Test.** `TestTheLastSliceIsNotCalledUnsignedAfterAStart`.

**Cost.** An operator that restarts while a slice is stalled says `tryLater` for its requests, where it said `pending`.
