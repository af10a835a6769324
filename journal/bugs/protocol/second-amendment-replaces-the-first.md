# A second amendment silently replaced one that all seven had taken

**Found by** a model-run test of suspected faults. Both got 200, and only the second was ever offered. Anyone with an unexpired approved file could so put off an eviction.

**Cause.** The core has one place for an amendment, and overwrote it.

**Fix.** A rival is refused, with the hash of the first, for as long as the first can be recorded. Keeping both would gain nothing, since only one can amend a policy.

**Tests.** `TestAnAmendmentThatWasTakenIsNotReplaced`.

**Cost.** A submitted amendment cannot be overridden. Two that reach different operators at the same moment both get 200, and the close records one.
