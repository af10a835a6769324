# A key change failed a challenge that had been answered and still waited

**Found by** a model-run test of ACME orders. The door was cut off for a few seconds, and the account changed its key meanwhile. The site was blamed.

**Cause.** An operator expected the key that the account had when the question arrived.

**Fix.** After a wrong response it also tries the last key before that, and the order's own. The token binds the response to the order, and finalize still needs the present key. A `dns-persist-01` record must still name the present key.

**Tests.** `TestAResponseThatWasPutUpBeforeAKeyChangeCounts`.

**Cost.** Up to two more visits, only for an order that is older than its account's key.
