# Thin lists

**Problem.** Two liars can fill their own lanes, and the tally must give each request there a line, with the details of their noes. That is 0.9 GB a batch, which the
archive kept for a window. [Rations](../decisions/rations.md) said that only a new tally could cure it, since pages are hashed whole into the window. That was a wrong guess: issuance needs
only the last k+2 lists, and the hash is not the only way to trust an older one.

| Option | Why not |
|---|---|
| Vote against a cut with too much junk | It would bound memory too. But operators of the release would vote for it, and a rule that differs between honest voters stalls a locked round |
| Drop whole pages of junk, which keeps the hashes | Liars choose their parcels' stamps, and can put one good line in every page |
| Keep the lines of parcels that three hold | A list does not have its holders, and each operator sees others. No two copies would be alike, so none could be checked |
| Keep 8 bytes of each dropped ID | It still grows with the junk, and forks multiply that |
| **Keep the lines that have three verdicts** | Chosen. One of three is honest, and an honest verdict has been paid for from some door's share |

A list is whole until it has had 16 MiB that no share paid for, so a usual one is byte for byte as it was. Later pages are thin. Liars can also say no at length to good requests, so
each operator has 8 MiB of details in thin pages. One room for all would have let a liar strip the honest operators' reasons.

**Trust.** Thinning follows from the list alone, so honest copies are alike. A thin file ends with the names of its pages. An operator that lacks the list takes those from three peers,
and then checks each page from any one, as before. A whole page from an operator of the release is checked against the window, and thinned on arrival.

**What an owner lost,** until lists had [marks](../bugs/storage/never-made-is-rejected.md). A request with a receipt and under three verdicts has lapsed, and its line may be gone. "Unknown" would be false. So where one of its lists is thin,
a request with no line is `rejected`, with a reason that is true whether or not it was ever made. One that waited and was then included is found by its second line.

| Lines, of which one in a hundred is good | Pages | File |
|---|---|---|
| 150,000, in `TestLiarsLanesDoNotFillTheArchive` | 70.5 MB | 21.8 MB |
| 2,000,000, the same test once by hand | 940.3 MB | 34.6 MB |

The lists there are made by the test, and not by lying processes. By arithmetic the worst is 16 MiB each of waste, failed requests and liars' details, and under a byte for each dropped line.
The model in `ration/ledger_test.go` allows 64 MiB a batch, and 6 GB more of write-ahead log for the whole lists. At 300 GB it leaves the 10 GB spare that 350 GB left before, when it had no details at all.

**Left.** The last k+2 lists are whole in the write-ahead log, and [abridged](../bugs/protocol/liars-swell-the-lists.md) in memory.
