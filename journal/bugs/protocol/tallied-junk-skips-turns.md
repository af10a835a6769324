# Junk in a liar's lane had its proofs checked outside the doors' turns

**Found by** an independent test of the core's fixes. After a cut with 30,000 bad proofs in a liar's lane, no
receipt came until an operator had used 14 CPU-seconds.

**Cause.** Only offers took turns. The ration for what only liars hold counts bytes, not proofs.

**Fix and cost.** Those of [the stranded entry](stranded-entry-unleashes-proofs.md).

**Test.** `TestTalliedJunkTakesTurnsForItsProofs`.
