# An operator that had left served the consortium's name for a period

**Found by** the model-run check of the promises. It lost 9 of 600 owners, each with 503 "has left the consortium".

**Cause.** A leaver stepped aside only while five peers said that they served. Once its departure was in force they told it nothing, so it came back.

**Fix.** An operator that is in neither the newest policy nor that of the open batch stands aside whatever it hears, and names the members.

**Test.** `TestADoorThatHasLeftStaysAside`. The same scenario then lost nobody.

**Cost.** None.
