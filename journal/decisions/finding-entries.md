# Finding the entries of an incident

The runbook told operators to list the affected entries, and not how. One who tried joined `zstdcat`, `jq` and the status API by hand.

**Where to look.** The public log has names and validators, and only a hash of the key. An operator's `requests/` has the account, key, method and door too, so `lantern find` reads that, as `revoke draft` does.
An index by account or domain would cost every certificate disk and CPU, for a search that is rare. So it is a scan: parts of 16,384 entries, on up to eight cores, written in order.

| `BenchmarkFind -entries 2000000`, RSA-sized keys, two names | Entries a second | 84 million would take |
|---|---|---|
| By domain | 770,000 | 110 s |
| All, as ranges | 730,000 | 115 s |
| All, with `--long` | 385,000 | 220 s |

That is one run on three busy cores, from the page cache. **84 million were not run:** their requests take about 55 GB, and the disk had no room. Ten minutes then needs a disk that reads 90 MB a second.
A quarter of the time is hashing requests for IDs that the search does not use. It was left, since the disk comes first.
Memory is a few parts, the ACME orders of a few batches with `--method`, and one counter for each account with `--contacts`.

**The log does not say which challenge an ACME order used.** The first design matched `--method` against the request alone, and so would have missed nearly every certificate of an incident in one challenge.
Now it reads the operator's own observations. Where it has none, to include the entry would revoke good certificates, and to leave it out in silence would keep bad ones.
So it counts those and exits with 1. Five of seven validate each entry, so the lists of any three operators are complete.

**`--entry`** asks operators for the certificate, since only they have its key, and verifies it and its index. A liar can only withhold.
