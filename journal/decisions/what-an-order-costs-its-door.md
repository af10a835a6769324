# What an order costs its door

**The problem.** An ACME order with TLS cost its door 3.1 ms, where a handshake, six signed calls, a CSR and a check need 0.87. The target was half of what 7b43e8ed took. **These changes gain a tenth at most, so they miss it.**

Runs are `clean-acme` with TLS and an hour's period: 3,600 orders in 24 s, all at one door, with 1,000 accounts. Seven operators and the lab shared three cores of a busy machine.

## Where it went

In a first profile, ECDSA had 23%, the handshake 12%, system calls 12%, and allocation 9%. Nothing else had over 5%. The second handshake had already gone with the wait for the close.

## Each change

Three builds of 149b6e20 ran in turn, three times each.

| Issued per CPU-second of the door | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| With none of the changes | 261 | 278 | 250 |
| With all but the tables | 287 | 281 | 243 |
| With all | 310 | 288 | 258 |

| Change | Its share of the door's profile, before and after | Kept |
|---|---|---|
| The door's endorser does not check a finalize that the door has just checked | 4.2%, and none | Yes |
| A finalize says `valid` on the core's word, so only the download builds the certificate. That takes one buffer, and its PEM none: 11 µs against 66 in `BenchmarkPEM` | 5.7%, and 2.4 to 3.4% | Yes |
| A poll waits 3 s in its handler before it is parked, while there is ample room | 5.3%, and 2.3 to 4.0% | Yes. Such a poll takes four times the memory meanwhile |
| Whole TLS records, and no session tickets | Writes 6.3%, and 6.6 to 7.1%. Handshakes 14.2%, and 14.3% | No |
| A table for each P-256 account key, from its second signature | JWS checks 18.0%, and 15.1% | Yes. The tables take up to 25 MB |

In `BenchmarkVerify` of package `p256`, a check takes 75 µs, a table 58, and a check with it 41. So a provider saves 45% of each, at every operator, and an account with a single order of six calls saves a quarter.
The price is thirty lines of our own ECDSA, on the standard curve arithmetic. Its tests compare it with Go's at the edges.

## Not built

| Idea | Why not |
|---|---|
| Check no signature on a read, or none after a connection's first | It saves about three checks, and takes a forged call for a good one |
| No ML-KEM in the handshake | It saves about 4%, and weakens every reader's connection too |
| An HTTP server of our own | It would save the goroutine that net/http starts for each call, and would be ours to keep right |

With a worker, the door's core took 1.5 ms for an order and its worker 2.1, in one run. That core's profile is flat too, and the links are already batched, so no work was moved.
