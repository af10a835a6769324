# The line took bulk signatures apart

Under CPU overload the line issued 75 to 83% of its best rate. [the-line.md](the-line.md) guessed that doors were checking the proofs of requests that never had a turn. That was 1.5 to 3% of the CPU.

Profiles of all seven operators, each with 15% of a core, in a batch offered 10,000 good requests and then in one offered 30,000:

| CPU-seconds in 18 s | 10,000 | 30,000 | 30,000, after the change |
|---|---|---|---|
| Checking the proofs of parcels | 0.93 | 3.66 | 1.32 |
| Clients' calls | 0.68 | 1.55 | 1.53 |
| Checking sites | 7.52 | 6.17 | 7.09 |

A provider signs 50 requests at once, and a verifier remembered only the last good signature. With no line, those requests stay together in a parcel. In a line accounts take turns,
so nearly every request cost a whole signature check at every operator, just when CPU was short.

A process now remembers 65,536 good signatures that cover several requests, by a hash of all that the check depends on. In `BenchmarkAccept`, two calls' requests in turn cost 2.1 µs each, against 73.
One call's in a row cost 2.7 µs against 2.3. Sorting each parcel by account was not tried, since a call is also spread over many parcels.

The hash includes whether the key is signing its own revocation. An ML-DSA key may sign nothing else, and the old memory left that out, so it passed another request that came straight after under the same signature.

| Entries in a batch | Offered 10,000 | Offered 30,000 | The batch after |
|---|---|---|---|
| Before | 9,496; 9,600 | 7,262; 7,981 | 7,135; 8,728 |
| After | 9,767; 8,630 | 9,145; 8,018 | 8,644; 9,926 |

That is 93 to 94% in the batch of the surge, against 76 to 83%, on a shared machine whose noise shows in the table. It is not yet 95%. What is left is mostly the calls of those who wait.
