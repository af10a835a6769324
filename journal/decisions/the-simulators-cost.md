# The simulator's cost

A seed of `--amend --revoke` takes about 0.87 s of one core, and allocates 810 MB (`BenchmarkSeeds`, 12 seeds, just before bff16af3). The aim was several times less. **Nothing was gained.**

The profile has no one peak: allocation is 23% and copying 13%. By caller, the simulated disk is 10%, `Core.Summary` 9%, hashing the offered amendment for every pulse 8%, and decoding 7%.

| Tried, on 8 seeds, side by side on a busy machine | Time for a seed | Allocated |
|---|---|---|
| As it is | 1.39 s | 1,000 MB |
| The simulated disk doubles a file's buffer | 1.22 s | 972 MB |
| That, and `GOGC=1000` in place of 300 | 1.48 s | 972 MB |

Each was one run, too few to tell a gain from noise, so neither was kept. The other three callers are in the product, and were not tried.
