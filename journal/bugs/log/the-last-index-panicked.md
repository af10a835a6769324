# One GET for the last index made an operator unhealthy

**Found by** a model-run test of the owner's tools. `/v1/origins/18446744073709551615` panicked its handler, so health was 503 for a minute.

**Cause.** The store looked for the batch that ends at the index plus one, which wrapped to zero.

**Fix.** An index must lie before the end of the batch that is found, for entries and for hashes.

**Tests.** `TestNoIndexPastTheLogIsAnEntry`.

**Cost.** None.
