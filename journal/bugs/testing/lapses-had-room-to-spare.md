# `ci/room-and-noes` allowed half as many lapses again as are due

**Found by** a reader of the changes to the judges. A fifth of the good requests are due while an operator is slow, and the bound was 0.3.

**Fix.** It is 0.25. Five runs, four of them at once on two cores, refused 84 to 99 of 500.

The same reading found two bounds that ask less than before:

- `ack_from_due` runs until a door says that it is checking a request, since the receipt now waits for the sites. `ack_p99` still runs until the receipt, but `ci/hard-day-native` and `burst` do not set it.
- `ci/last-call` lets 1% of good orders expire before a receipt. It was `bare-quorum.toml`, which allowed none and was not in CI.
