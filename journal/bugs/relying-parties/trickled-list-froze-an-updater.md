# A source that trickled junk for a list froze an updater

**Found by** a model-run test of clients against lying sources. The honest source had failed once in that round, and was not asked again for ten minutes.

**Cause.** Arriving lists put a round's timeout off, and a round asked each source once.

**Fix.** A round that outlasts its timeout asks those that have answered again, every 16 s.

**Tests.** `TestATricklingListHoldsUpNoOtherSource`.

**Left.** An honest source whose call hangs for good is not asked again within that round.

**Cost.** A call every 16 s to each source that has answered, during a long round.
