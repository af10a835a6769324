# A cheaper lab, and one that knows when it is late

On `reissue.toml` at 232 a second (b60c87a2, 11 cores), the lab took 273 CPU-seconds and the seven operators 491. Its profile had TLS handshakes at 21%, system calls at 19%, signing at 15%, the goroutines of `http.Transport` at 16%, and the sites' DNS and web servers at 11% each. Some of these overlap. An operator must see the same bytes and do the same work whatever is changed here.

## What was kept

| Change | Its own gain |
|---|---|
| The lab's ECDSA keys share 256 nonces, which gives the keys away and costs a verifier the same. An order's key is derived once, and not twice | `BenchmarkSign`: 56 to 12 µs. The lab's CPU for 900 orders with TLS, on three cores: 4.26 to 4.22 s, and 4.49 to 3.33 s |
| A client's connections are read and written by its own goroutine, and the path to the root is checked once for each server | Then 4.22 to 3.89 s, and 3.33 to 3.04 s |
| A JWS is put together by hand | Nothing with a key that signs in the ordinary way: 49 µs both times. It was not timed apart with the shared nonces |
| A CSR is put together by hand, because `crypto/x509` makes none for ML-DSA. That also skips its check of its own signature | Not timed. It is in both commits below |

Together, on 32 cores at 1,000 orders a second with one name each and no TLS, the lab took 210, 222 and 205 CPU-seconds at 3a30c05f, and 160, 163 and 163 at 3cd8d14f. That is a quarter less. The operators became cheaper too, so on `reissue.toml` at f70f0f99 the owners alone still take 0.28 of what the operators do.

## What was not tried

- Clients with no ML-KEM, or that resume their sessions, would save the most. Both would also make the operators look cheaper.
- The relay between operators was a fifth of the lab at 54 a second. Gathering its writes would spare the operators reads too, and change the timing of every fault test.
- The rest is mostly the kernel: a connection and several DNS packets for each name, from each of seven operators.

## Size

The sites kept a record of about 100 bytes for every ACME order that had ever been made. They now keep four once its responses are down. After a close all owners asked for their compact forms at once; `collect_over` spreads that, and every one is still checked.

## Lateness

Each process of the load and of the sites times how long a goroutine waits for its turn, and the sites count the time for which they had no file to accept a connection with. The bound `held_up` fails a run by those, and by the waits for a connection that were already counted. It is a bound on speed. A late site does not excuse an operator's no: `P4/false-reason` is as it was.
