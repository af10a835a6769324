# An order of many long names passed every challenge, and could not be finalized

**Found by** a model-run test with certbot: 75 names of 253 bytes got 413 at finalize.

**Cause.** Both calls have one limit of size, but names are in base64 once in an order, and twice in a finalize.

**Fix.** A new order is refused if its finalize would not fit with an RSA key of 4,096 bits. A larger key, such as ML-DSA-87, can still be too long.

**Tests.** `TestAnOrderIsTakenOnlyIfItsFinalizeWouldFit`.

**Cost.** About 1 kB of names that fitted with a P-256 key no longer do.
