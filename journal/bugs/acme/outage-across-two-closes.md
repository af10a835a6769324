# With `instant = false`, an outage across two closes leaves an order short (open)

**Found by** a model-run check of clients' records. Five that had passed the order were up, but only four of its validators.

**Cause.** Only the close shows the entry short. The next batch is overdue too, closes empty, and was the order's last.

**Fix.** None was built. Letting a later batch take an order that has an entry changes `apply`, so two releases would diverge. Seeking spare validators in the first batch too would narrow it, but enter again every order that an operator missed in a restart.

**Tests.** `TestKnownBugAnOutageAcrossTwoClosesLeavesAnOrderShort`.

**Cost.** The order waits for a fifth validator.
