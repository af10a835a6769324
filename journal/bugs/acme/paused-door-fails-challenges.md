# A door that was paused failed its challenges before it read the passes

**Found by** an independent test of clients: "0 of 7 operators passed it", for a site that had answered all.

**Cause.** An inquiry ended by the time since it began, the door's own stall included.

**Fix.** A gap of over 2 s between the machine's events is given back to the inquiries.

**Tests.** `TestDoorThatStoodStillFailsNoChallengeForThat`.

**Cost.** None.
