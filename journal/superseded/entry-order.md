# Entry order against compression

## The problem

Entries are ordered by parcel, so by arrival. Each bundle of 256 is compressed alone, and the log is only
just inside its target of 60 bytes an entry on the wire ([log-storage.md](../decisions/log-storage.md)). Sorting would
put like entries together. But a rehearsal saves only the bundles that late entries leave in place.

## Method

[experiments/entry-order](../experiments/entry-order) takes 250,000 of the lab's made-up sites, rehearses on all but
the last hundredth, and closes. It uses the product's bundle builder on one core. There are two worlds:

- **Calm:** all verdicts are prompt, and one entry in twenty lacks one validator.
- **Headline:** one operator is down and one is a sixth of a period behind. One site in fifty lies to a
  fast operator, so its entry appears late and moves all those after it.

`go run . -seed N` for seeds 1 to 3, on a machine that was busy (load average 67 on 32 cores), so the times
are rough. Sizes agree within 0.02 bytes between seeds, and the counts of bundles exactly.

| World | Order | Bytes an entry | Bundles left at the close | Building them, ms | Sorting, ms |
|---|---|---|---|---|---|
| Calm | arrival | 59.12 | 11 of 977 | 3, 3, 3 | |
| | reversed name | 55.85 | 977 | 457, 426, 407 | 186, 210, 96 |
| | validator set | 58.79 | 59 | 22, 22, 25 | 7, 5, 9 |
| | reversed name in each bundle | 58.56 | 11 | 3, 3, 5 | 42, 38, 37 |
| | validator set in each bundle | 59.06 | 11 | 2, 3, 3 | 4, 2, 4 |
| Headline | arrival | 58.85 | 170 of 974 | 64, 43, 47 | |
| | reversed name | 56.40 | 974 | 431, 422, 391 | 143, 171, 134 |
| | validator set | 58.73 | 187 | 52, 52, 56 | 5, 5, 5 |
| | reversed name in each bundle | 58.29 | 170 | 52, 54, 56 | 32, 27, 42 |
| | validator set in each bundle | 58.87 | 170 | 41, 49, 41 | 1, 1, 3 |

The sorts start from nothing. A real one could reuse the rehearsal's, so that column is an upper bound.

## Choice

Arrival order stays.

- Sorting by name saves 4 to 5.5% of the bytes, since 32 of them are a key's hash that no order helps. One
  late entry then moves every later one, so no bundle survives a rehearsal: 0.4 s of CPU is left at the close,
  8 times as much in the headline world and over 100 times in the calm one.
- Sorting by validator set saves 0.6% at most. Arrival order already groups the sets that an outage makes.
- Sorting by name within each bundle keeps the rehearsal and saves 0.9%. That does not pay for one more rule
  that every checker of the tally must follow.

The made-up names are unrelated, but for a tenth under four platforms. Real subdomains of one domain that
arrive apart would gain more from sorting, and those that arrive together already compress. Neither was measured.
