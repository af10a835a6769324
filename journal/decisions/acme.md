# ACME through a front door that may lie

All figures are from one shared 32-core AMD EPYC machine, at a load average of 40 to 80 unless another is given.

## Choices

**Orders are whole records in a write-ahead log, with a small cache.** An hourly CA has up to 750,000 orders alive at each
operator. On paper, keeping them in memory came to several hundred megabytes, and a B-tree would rewrite a page for each
change. So each change appends the whole order, syncs are shared every 20 ms, and a waiting order costs only its index
entry. Neither rival was built. In the profile below the store's writer is 1.3% of the CPU. Accounts last for ever and
rarely change, so they are in bbolt.

**Questions and answers between operators are one-way messages, many to a call.** A challenge can take 30 s, and a peer
connection carries 32 calls at once, so a call cannot wait for its result. The front door asks again every 4 s, and a witness
answers a repeat from its disk. The same loop covers a lost call and a restart at either end.

**The second certificate is unsigned, with a key that is a hash of the policy.** A generated key would have to be destroyed
on someone's word. All five clients accept it.

**Key change is refused.** An account's URL is its key's thumbprint, which is what stops a front door from handing a CAA
`accounturi` to another key.

**The authority key identifier is the CA's ID.** RFC 9773 names a certificate by it, and the CA has no one key to hash. The
certificate draft recommends the ID, in binary, as a CA's subject key identifier. It adds 17 bytes to an entry. Placed beside the
other constant extensions it adds 0.2 after compression: a million made-up entries went from 59.50 to 59.70 bytes each on disk,
against limits of 64 there and 60 on the wire. BoringSSL's verifier still accepts a certificate from the cluster. The library of
lego 5.6 renews by it in a drill. certbot's versions that read renewal information were not to hand.

**Deactivations from other doors are kept in a ring for each door.** A rate alone let a liar add 10,000 made-up accounts a period
for ever. Keeping only those of keys registered here would let a stolen key register afresh. One ring for all would let a liar push
out true ones.

**Weak keys come from files.** Debian's are five lists of about 295,000 hashes, 19 MB each, and operators need to add leaked keys
anyway. That many random hashes loaded in 0.33 s, into 12 MB. The fingerprint follows the lists' generator; the real lists were
not loaded.

## What a certificate costs

`scenarios/clean-acme.toml` (90,000 orders, about 1,050 a second), run alternately with Pebble v2.10.3. The same client drove
both, with P-256 keys, kept connections and 7 or 8 calls an order.

| Issued per CPU-second | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Lantern's busiest operator | 908 | 905 | 1,026 |
| Pebble, 16 clients | 188 | 175 | 187 |
| Ratio | 4.8 | 5.2 | 5.5 |

The target was 3 times. These ratios flatter Lantern, so take the target as met only against Pebble as measured here:

- An earlier measurement of Pebble, with another driver, gave 307 to 366. Against 366, Lantern is at 2.5 to 2.8 times.
  Why this driver gets half of that was not found.
- Pebble stopped answering order polls in every run, after 375 to 2,050 certificates. Its figure is for those.
- An operator is the front door for a seventh of the orders, though it validates and checks all of them. Pebble does everything,
  validates three times, and speaks TLS; the lab's front doors do not.

Every run kept every promise, and published within 77 ms. Acknowledgement, counted from the start of the order, had a p99 of
4.7 to 8.0 s; see below. At 700 orders a second and a load average of 21, with the profiler on, the figure was
690 and the p99 0.9 s. That profile:

| Share of CPU | |
|---|---|
| 22% | P-256 verification: the challenge request, finalize and the CSR of every order, and all calls at this door |
| 24% | serving clients, their signatures included |
| 18% | DNS and http-01 |
| 14% | the node's loop and its peers' messages: at this rate a parcel has one or two requests |
| 7% | parsing JWS |

On seven 8-core virtual machines with nothing else but the sites, one run gave 593, and an acknowledgement p99 of 6.5 s. That is 1.6 times
366. A profile at 1,050 orders a second had 29% in P-256 and no other part that could be halved, so the miss stands.

### A second look

Two changes were measured together, old and new alternately, with the same lab. Old is the commit before "Read JWS without go-jose".

| `clean-acme`, old / new | Pair 1 | Pair 2 | Pair 3 |
|---|---|---|---|
| Load average | 120 / 110 | 68 / 45 | 41 / 48 |
| Issued per CPU-second | 1,132 / 1,212 | 1,056 / 1,042 | 1,016 / 1,121 |
| Order to acknowledgement, p99, s | 10.7 / 4.2 | 8.5 / 1.1 | 2.5 / 0.27 |
| Close to download, median, s | 3.4 / 5.4 | 3.5 / 4.9 | 2.7 / 4.9 |
| Operator's peak memory, MiB | 632 / 496 | 594 / 436 | 526 / 413 |

The new figures are 2.8 to 3.3 times Pebble's 366, so the target is met in two runs of three. Pebble was not run again. The
gain in CPU is hardly more than the noise, and a busier machine raises the figure, probably because more work shares each wake-up.

**The slow acknowledgements were the owners coming back.** Timing every call showed that all those over 0.7 s began in the eight
seconds after a publication. Retry-After sent a whole batch back within a second or two, and new orders queued behind them. The
door now gives each order a turn, at a quarter of `intake.rate`. Certificates are fetched about 2 s later for it.

**go-jose's reader cost more than was thought.** An earlier try with `encoding/json` (commit d60ff85) saved 2%, and was taken out.
But go-jose parses the header again to verify: in all it was an eighth of the CPU and two fifths of the garbage. With
`go-json-experiment/json`, a parse went from 30 µs and 83 allocations to 6 µs and 11. That reader also refuses repeated members,
and minds case. The signatures are the standard library's, and a fuzz test has go-jose as its oracle.

What is left is flat: P-256 31 to 40%, DNS and http-01 16 to 18%, the rest of serving clients about 14%, the node and its peers 6%.

| Tried or weighed | Result |
|---|---|
| Calls between operators every 100 ms and syncs every 40 ms, for 40 and 20 | 1,074 against 1,036 in one pair of shorter runs, for 150 ms more on each order. Not kept |
| Tables for the keys of busy accounts | Not built. It could save most of the cost of their signatures, but means owning ECDSA verification |
| Not checking the challenge request at each witness | Not built: it would skip a check |

## 100,000 waiting orders

`go test -tags drill ./internal/acme/drill -run Waiting -waiting 100000 -v`. With `-patient` the clients follow Retry-After.
Otherwise they poll as certbot does, and over 95,000 polls are held at the close.

A first pair of runs gave 196 ms to publish with held polls and 73 ms without. Every held poll woke at an operator's publication,
so they now leave in groups, starting a moment later. Then, alternately:

| Close to publication (load average) | Round 1 | Round 2 | Round 3 |
|---|---|---|---|
| Held polls, old | 415 ms (279) | 212 ms (115) | 76 ms (82) |
| Held polls, new | 253 ms (232) | 154 ms (122) | 90 ms (33) |
| None held, new | 68 ms (135) | 93 ms (197) | 87 ms (54) |

**The guess was mostly wrong.** All seven operators logged nearly the same delay as the reader saw, so the time went before
publication, when no poll had woken. An execution trace of one slow close (50,000 orders, 296 ms) had no garbage collection, and no
ACME handler among the longest waits for a core. It had 170 ms in the kernel, writing. In the quietest round the three are alike.
So the polls had no effect that could be seen when the machine had cores to spare, and up to 185 ms when it had not, with the
clients on the same machine. The groups stay, since they bound the burst.

Peak memory was 1,108 to 1,167 MiB with held polls, against 1,254 to 1,310 before, and 686 to 775 with none. That is still over the
1 GiB that an operator is meant to need. A lower `held_polls` trades it for CPU.

## What the drills found

| Found by | What | Change |
|---|---|---|
| `ci/wrong-clock.toml`, half through ACME | A front door an hour slow told 8 clients to come back in an hour | Retry-After is at most a period and its margin. An order's batch now comes from the log, not the clock, which also lets a witness demand the very window before it |
| `ci/overload.toml`, likewise | Orders were validated and then refused at finalize: 1,057 issued | New orders are refused while 200 finalize calls are being retried: 2,124 issued, against 3,098 with no ACME |
| `ci/power-cuts.toml`, likewise | A site got two certificates | The lab's owner had ordered again after losing finalize's answer. It now repeats the finalize, which is idempotent |
| `ci/quorum-lost.toml`, likewise | A good certificate was judged bad | The lab checked it against the view of an operator that had not served it, and was a moment behind. `ci/forgetful.toml` and `ci/lying-leader.toml` showed the same for a door that is a liar |
| The nginx drill | OpenSSL 3.0 answers Go's hello with "no suitable signature algorithm" | None possible here. With `signature_algorithms_cert` renamed in that hello, it goes on |

Every CI scenario has been run with half or all of its load through ACME. What `ci/lost-disks.toml` found is in
[acme-seals.md](acme-seals.md), and what `ci/slow-validators.toml` found is in [acme-overload.md](../superseded/acme-overload.md).

With four checks taken out together (the CSR's key, the signed URL, the untried name and the order's expiry), each of the five
lying-front-door drills fails.

With a period of 6 minutes, longer than the default patience of certbot, lego and certmagic, all five clients obtained and renewed
with the settings of `docs/owners/acme.md`. An hourly period was not tried.

## Against the RFCs

The published texts were read against the code: RFC 8555, sections 6 to 8 and 11; RFC 8657 and 8659, sections 3 to 5; RFC 8737,
sections 3 to 5; and RFC 9773, sections 4 and 5 (most of section 4 in the working group's source of it). Nothing differed from
8657, 8659 or 8737. These did, and were fixed:

| Rule | What was wrong |
|---|---|
| 8555, 6.2 and 6.5.2 | the error types for a JWK that cannot be used, and for a nonce that is not base64url |
| 8555, 6.5 | a nonce stayed good after a request with the wrong URL |
| 8555, 6.6 | Retry-After did not outlast every limit on a new order |
| 8555, 7.1 | the directory had an `index` link |
| 8555, 7.3.1 | a bad field stopped the look-up of an existing account |
| 8555, 7.4 | a CSR could ask for a name that crypto/x509 skips, or for Must-Staple, and silently not get it |
| 8555, 11.1 | a CSR could have another account's key |
| 9773, 4.1 and 4.3.3 | there was no authority key identifier, and an operator that was behind answered 404 |

These remain:

| Rule | Here |
|---|---|
| 8555, 7.3.5 and 7.6: key change, revocation | refused, with a reason |
| 8555, 7.3.6: should cancel a deactivated account's orders | one that is finalized goes on, since it has a receipt |
| 8555, 7.4: finalize of an order that is not `ready` is a 403 | a repeat with the same key succeeds, so that a lost answer brings no second certificate |
| 8555, 8.2: list each failed try in the challenge's `error` | only the outcome is shown. Section 8 also says that a challenge with an error must be `invalid` |
| 8555, 11.1: no known account's key | known to this front door, that is |
| 9773, 5: `replaces` should be checked against the account and earlier orders | only echoed: no index leads from a serial to an account, and it grants nothing |
