# The last check

All of it ran on one 32-core AMD EPYC machine, beside other work. Nothing ran at full size, and `acme-hour` ran only as its twin in `scenarios/ci`.

## Scenarios

Each has `consortium.cores=1`, and the independent checker read every fifth site's record. In the first runs, four scenarios shared eight busy cores, and the lab held its own owners up for as long as 167 s.
So three were run once more, with six cores each. No run showed a forgery, a second head or a false reason.

| Scenario | Scale | First run, at 37e7ca01 | Second run, at b883c61a |
|---|---|---|---|
| `traitor` | 0.05 | Passed: none of 87,500 lost | |
| `quorum-lost` | 0.05 | **Failed:** 210 of 75,000 got no receipt in time | Passed: none lost |
| `replace-operator` | 0.05 | **Failed:** two batches took 8 and 9 s, where the bound is 2. None of 100,000 lost | Passed |
| `revoke` | 0.05 | **Failed:** the lab began too late to send 10,800 of 60,000, and two batches were late | Passed: none lost |
| `worker-faults` | 0.005 | **Failed:** 54 of 16,800 lost | |

`worker-faults` ran after the others. Of its losses, 45 had no receipt, and were mostly long orders that expired at its period of 60 s. Nine had receipts, and their orders ended `invalid`.
Those that the report names needed the signature of the operator that dies for good, which is a known issue.

## The rest

| Check | Commit | Result |
|---|---|---|
| An independent record of clients' requests, through 192 faults of operators and 96 of workers and mirrors, with upgrades and a liar | 43e6ec37 | 7,749 receipts, none broken. It showed four known issues and no other |
| The scripts of the 169 bugs found in `0c3b93c` | 00ee50ce | 139 gone. Eleven show, and are known issues. Two wanted more cores. Seventeen assume what a fix has changed, and pass in mended copies, but for one that is unclear at its full load |
| The simulator, on 103,000 new seeds | d17d6789 | [Two fail](../superseded/two-seeds-that-fail.md) |
| Each of 74 fuzz targets, for two minutes | 43e6ec37 | No failing input. One run ended with the fuzzer's own `context deadline exceeded` |
| The README's two commands, from a fresh clone and an empty build cache, on two cores | 43e6ec37 | Both pass, in 100 s and 9 minutes |
