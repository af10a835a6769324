# After a flood, a request that was never made was called rejected

**Found by** a review, and shown by an independent test with a lying operator.

**How it showed.** After one liar's 80,000 junk requests, 18 of 18 random IDs were `rejected`, and a real rejection lost its names.

**Cause.** A flooded list leaves out requests with under three verdicts, and the operator took any ID that it lacked for one of those. Its thin pages kept no failed request.

**Fix.** A second file, `N.dropped`, has 8 bytes for each first chance that the list leaves out. The list's own format stays, so `0c3b93c` reads and serves it as before. An operator that missed the batch
takes the marks from three peers, and asks again every eight minutes. With no marks, or past two million, the answer is `expired`, which is no outcome. Rejections with three verdicts have 8 MiB more for their requests.

**Cost.** Up to 24 MiB more for each flooded batch: the disk's model leaves 4 GB spare at worst. Where there are no marks, a request that did lapse is `expired` before its seven days. A lying peer can
leave the names out for an operator that missed the batch. A random ID hits a mark once in 2^43 tries.

| Option | Why not |
|---|---|
| `expired` for every ID that a thin list lacks | Tried, and undone: every lapsed request lost its rejection |
| A new type of problem | Released clients would not act on it |
| Marks within the thin pages | Their names would differ from those of `0c3b93c`, and three peers might never agree |
| Every request with three verdicts | Two liars can give each honest operator other requests, and add their noes. All would keep five times the liars' shares |

**Tests.** `TestAFloodedListTellsWhatLapsedFromWhatWasNeverMade`, `TestMarksThatHaveRunOutOfRoomDenyNothing`, `TestJudgedRejectionsHaveOnlySoMuchMoreRoom`.

**A review of the fix.** Natively, `expired` is the lesser wrong: it claims no outcome, no certificate exists, and the client sends a new request, as it does after a lapse.
Through ACME the fix made a new bug. The door took `expired` for a failure to read, so an invalid order went back to `processing`, and could block its successor's `replaces`.
Such an order is now invalid: `TestAnOrderWhoseRequestIsForgottenIsInvalid`.

**Lists with no marks have no cure.** `0c3b93c` kept only the hashes of the pages that it thinned, and deleted the pages. So a request that lapsed and one that was never made leave the same bytes at every operator.
`rejected` would be false for one, and `unknownRequest` for the other. `expired` means that no outcome is kept, which is true of both, and its detail now says just what is known: there is no entry, and no record
of whether the request was made. `TestAListWithoutMarksDeniesNoLapsedRequest` replaces the test that was expected to fail.
