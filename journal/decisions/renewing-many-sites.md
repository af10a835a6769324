# Renewing many sites

**Problem.** `renew` took 56 CPU-seconds for 20,000 sites with nothing due, and a DNS hook of 0.5 s would have taken five hours for them.

One site needs no work: `request` takes 0.09 s, or 1.0 s with 100 names, `install` 0.04 s, and `renew` 0.03 s.

## Files

CPU-seconds for 300 sites that have only the standalone form, in three alternate runs on two cores. Each row adds to the one above. The first is 0d9623e2, and the last is in 5228cc46.

| Change | Nothing due | A new key for each |
|---|---|---|
| Before | 1.55, 1.17, 1.68 | 7.5, 6.1, 7.5 |
| Clean PEM skips the clean-up of its text, and buffers fit their files | 1.04, 0.83, 1.09 | 5.2, 4.3, 5.5 |
| A file's key is parsed only where it is needed | 0.84, 0.69, 0.91 | 5.2, 4.8, 5.2 |
| A change of key links the old files, and syncs less | 0.89, 0.87, 0.75 | 5.1, 4.9, 4.8 |
| 32 sites at a time, and reloads noted side by side | 0.91, 0.76, 0.87 | 4.2, 3.9, 5.8 |

The last two are within the noise here. They stay because they take syncs out of a row: noting a reload was two for each site, one site at a time.

**At 20,000 sites the gain hardly showed:** 57 CPU-seconds against 61, in one run each beside a compiler, with the new program first. That was not looked into.

**Not tried.** A site's files are still read and parsed many times in a run, which is 15% of a change of key and much of its garbage. A memo for one visit would end that.

## DNS hooks

| Option | |
|---|---|
| Side by side by default | Breaks hooks that edit a file, which were promised turns |
| Many names in a call | Needs a new hook, and a way to say which names failed. Not built |
| **`dns_parallel`, up to 64** | Chosen. A hook that calls an API or `nsupdate` works as it is |

640 sites of two names, with a hook of 0.5 s, took 49 s with their clean-up, on two cores that the hook's own processes nearly filled. Its waits alone come to 1,280 s in turn. At that rate 20,000 take 25 minutes.
