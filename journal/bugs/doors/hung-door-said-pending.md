# A door whose disk hung said `pending` of an issued request

**Found by** a model-run check of clients' records.

**Cause.** It went by the core's last view, however old.

**Fix.** It is closed once that view is 10 s old.

**Tests.** `TestADoorWhoseCoreHangsIsClosed`.

**Cost.** A door whose sync takes that long refuses submissions meanwhile.

A later record showed that it still said so for the first 12 s. [The gate](pending-at-a-door-that-had-just-fallen-behind.md) ended that.
