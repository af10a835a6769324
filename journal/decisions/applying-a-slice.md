# What a slice needs to know

**Problem.** A slice is applied by every operator, every second, inside agreement. It must not enter a request that is revoked, has a listed key or has its
certificate, and a revocation must cover all the entries of its request. The facts for that are an index of hundreds of millions of entries, on disk, which an
operator that is catching up does not have. If `apply` read it, one slow or damaged index would make an honest operator compute another head.

So an endorser answers for the log up to the slice that it names, and `apply` covers the slices since. `model/lapse.pml` checks that split, and each of its
five rules has a case that breaks without it.

## Which keys count

| Option | Verdict |
|---|---|
| An endorsement may be sealed and listed in any batch, and `apply` voids those of departed keys, as the tally's `Tenure` does | 71 lines of rules in the old core, and a signature cannot be checked without knowing the slice's batch |
| **A parcel, its endorsements and its seal belong to one batch** | Chosen. A yes from before a close cannot count after it anyway, so nothing is lost but the parcels in flight, which are packed again. A message is checked with no state |

## A request's other entries

A request can be entered again while its entry is short, and a revocation names indexes. Two races follow. A revocation is endorsed, and the request then gains
an entry. Or a second entry is endorsed, and the first is then revoked. The first entry may be hours old, so `apply` has forgotten it.

| Option | Verdict |
|---|---|
| Keep the requests that a slice has revoked, by the revocation's `Origin` | The first plan. The operators' own decisions have no origin, so they escape both races |
| Keep every request of the lifetime | 16 million IDs at 1,500 a second |
| An endorser refuses a revocation whose list lacks an entry | The owner must sign again, and an ACME client cannot |
| **The door lists the related entries beside the request, and endorsers check the list** | Chosen. It is four bytes when empty. "Revoked" then means "one of its entries is in the batch's list", for owners and operators alike |

A door chooses how many entries are repeated and how many revocations a slice has. Walking all repeats for each revocation would be 90,000 × 27,000 look-ups
at worst, by calculation, so `gained` walks the smaller side.

## Listed keys

The plan kept each slice's listed keys for a minute, to void the yeses from before them. That is needless: an honest endorser refuses a key that was listed
earlier, so looking in the whole batch's list gives the same answer. The list is kept as lists that halve in size, since merging 32 MiB in each slice is not affordable.

An owner's key is listed with its negation. A reader that has only hashes, such as Chromium, then needs no rule of its own.

## How an operator catches up

| Option | Apply, for each entry | Verdict |
|---|---|---|
| Fetch each slice's proposal and parcels | | Parcels have the owners' proofs, which are most of their bytes, and would have to be kept for hours |
| **Fetch each slice's `Change`: its records, time and proposal's hash** | 1.8 to 2.6 µs | Chosen. The same function makes the head from a proposal and from a change. Heads and empty changes are kept for a request's lifetime, and older batches are leapt over with an opening that the window covers |
| Have each head cover the whole state and one chain of records, and fetch a snapshot | 1.9 to 2.1 µs | Built, and it passed the same tests: `experiments/state-in-the-head.patch`. Nothing is kept for each slice. But a snapshot has 36 bytes for each request of the last minute and the batch's revocations, so up to 46 MB at 6,400 a second, and needs a transfer in pieces that can be checked only at its end |

Figures are from `BenchmarkSlice` on one core of a busy AMD EPYC, with slices of 1,500 and of 6,400 entries: three runs of the first, and one of the second. That is
0.3% of a core at 1,500 a second, so speed did not decide. The last two were written at the same time, and the core and its stores were finished on the first. The second
is worth another look if a long outage's replay proves slow.

## Wrong guesses

- "The request has its certificate" was first a final no. A door that is a slice behind would have had three of those, and told the owner that its request was rejected.
- Any request could first keep the last batch's stamp. A lying door could then enter a native request in the batch after honest doors had called it expired.
- The first model of lapses stored every yes, and its search was stopped after 100 s. Whether an operator would say yes at a slice follows from the log, so none need be stored: 42,460 states.
- The handover's model with one more slice passed 27 million states and 4 GiB. Forgetting who made up a quorum took the old case from 10.4 million states to 101,495, and the new one has 589,975.
