# Orders that were made at once all replaced the same certificate

**Found by** an independent test of ACME. Three to six of six calls got 201.

**Cause.** The check read the store, which shows an order only once it is synced.

**Fix.** Calls of one account for one certificate take turns, from the check until the sync.

**Tests.** `TestOrdersMadeAtOnceReplaceACertificateOnce`.

**Cost.** None.
