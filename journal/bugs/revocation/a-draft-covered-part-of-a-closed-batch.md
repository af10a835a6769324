# `revoke draft --batch` covered part of a closed batch

**Found by** a model-run test of the runbooks. The operator had been cut off or stopped in that batch. Three closes later the draft called it "still open", with one entry of five. `submit` said that all was revoked, and four certificates still verified.

**Cause.** The command took the open batch from the disk, and never looked at the clock.

**Fix.** It refuses a batch whose close has passed and whose window the disk lacks.

**Test.** `TestAnOperatorThatIsBehindDraftsNoPartOfAClosedBatch` failed.

**Cost.** In an outage, the overdue batch can be named only by its indexes. Nothing can be revoked until that ends.
