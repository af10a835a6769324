# An operator's memory keeps growing (fixed)

**Found by** model-run loads. A core grew by about 20 MiB a minute in [the reissue](../../decisions/where-cpu-and-memory-go.md#memory), and took 1,063 MiB of 1,024 in `acme-hour`.

**What grows.** `reissue.toml --scale 0.1` ran once for 20 minutes with no fault. This is the busiest operator from the fifth minute to the sixteenth, in which about 100,000 were issued. The heap's figures are samples.

| | MiB | Its bound |
|---|---|---|
| The accounts' file, which is mapped twice | 60 | Twice the file |
| The cache of bundles | 37 | 96 MiB |
| The ledger's granted requests | 10 | 2^19 of them |
| Tables of P-256 keys | 6 | A cache |
| Proofs that were checked | 4 | A cache |
| The orders' sieve | 3 | 8 MiB |
| Any other | under 3 | Not all were read |

So no leak was found, and the steady growth is the accounts. The scrub reads them all in each period, so all count as resident. They are the kernel's cache, which it can take back.
The name index has 4 bytes for each name of one batch, and the requests' index a third of a byte for each live entry.

**Cause of the miss.** Go's limit was 880 MiB. Beside that, an operator in `seconds-two-dead` had 37 MiB of program, 95 of accounts, and 97 outside Go's arena. Pebble's cache and memtables are 96, and come from C if cgo is on.

**Fix.** The collector aims at 768 MiB. [A whole run](../../decisions/reissue-figures.md#whole-runs-on-one-machine) of `acme-hour` then took 1,021 MiB. An earlier one met a full machine, and was stopped after seven minutes. It had taken 1,155 MiB, with up to 260 of stacks. The aim gives way in an overload.

**What failed.** We [unmapped the accounts' pages](../../experiments/shedding-the-accounts-pages.patch) after each 512 look-ups. With 400,000 accounts, 95 MiB were resident in place of 402.
But an uncached read took 39 µs of CPU in place of 7.5, and the scrub 41 for each account in place of 6. That frees nothing which the kernel could not take, so it was not kept.

**Tests.** `TestHeadroomGivesWayOnlyWhileThatIsCheap` has the aim. The accounts have since [moved to Pebble](../../decisions/lifting-the-ceilings.md#accounts-in-pebble), which maps no file: `TestAccountsDoNotCountAsResidentMemory`.

**Cost.** A busy operator collects more often, but still no more than once in 1.5 s of its average allocation.
