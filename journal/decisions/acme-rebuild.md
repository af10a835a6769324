# ACME in three parts

Figures are from one shared 32-core machine at a load average of 50 to 200, unless they say otherwise. Compare them only side by side.

## The problem

ACME was a second protocol between operators, made of goroutines and timers in one `Service`, which no simulator ran. Accounts lived on
one disk. Racing finalize calls all entered the log. With one operator 20 s slow, every order waited 20 s.

Now the server (`internal/acme`) only speaks HTTP, two state machines (`protocol/order`, and `account` in it) have the rules, two stores
have the data, and `acme/runner` joins them. It did not come out shorter: 4,800 lines became 7,900. About 1,500 are the copying of
accounts and the guard on their file, and most of the rest is key change, the waiting rule, and the seam between rules and runner.

The machines read their storage through an interface, as etcd's raft does, since 40 million accounts and a million orders do not fit in
memory. Orders and accounts are two machines, because a commit to a B-tree can take tens of milliseconds and orders should not wait for it.

## Accounts need no agreement

| Option | Why not, or why |
|---|---|
| Put changes through the lanes and the tally | An hour's wait for a new account |
| The first statement that an operator sees wins | Safe until a disk is lost. The recovering operator can then hear three peers for the confirmed key change, and three for a thief's |
| Five signatures on each key change, in two rounds | Settles that. But a split vote blocks the account for good, deactivation included |
| **Each key has one last word; copies merge by union; two last words close the account** | No order of arrival matters, and a fork fails closed |

The price is that a lying operator with a stolen former key can close the account. The key change's statement also travels in the proof of
an older order, because RFC 8555 forbids a key change to end pending orders.

For recovery, digests of buckets were weighed against a cursor in each peer's list of changes. After an hour's outage nearly every bucket
differs, so digests would fetch hundreds of megabytes. A cursor's trouble is a peer that comes back from an old disk and uses its numbers
again; each change therefore carries a random number for that life of its operator. Endings have a list of their own, so the wait before the first
yes is for a few records and not for all.

bbolt has no checksums, and panics or faults on a bad page. Zeroing each sector in turn showed that a value can also change silently, so each now has
a CRC, and the file is read whole at each start: 0.64 s and 492 MB for a million accounts. At 40 million that is half a minute in which the
operator gives no verdict. Reading only the endings first would cure that, and is not built. When bbolt panics in `Open` it keeps its file lock through
the mapping, which at first kept the operator out of its own folder.

## Whom the door waits for

The rule is in `protocol/order/pace.go`. One name, hosts of median 150 ms, operator 6 slow by 20 s or never answering, p99 from new order to receipt:

| Run | All healthy | Slow | Silent |
|---|---|---|---|
| 2 minutes, 6,000 orders; late after 2 s | 0.76 s | 3.3 s | 3.3 s |
| The same, only accounts that had ordered before, which leaves out most of the start | 0.77 s | 0.75 s | 0.76 s |
| 7 minutes, 12,600 orders; late after 1 s (kept); load average up to 330 | 3.85 s | 3.85 s | 3.89 s |
| Its medians | 0.45 s | 0.46 s | 0.46 s |

The p99 of the long run is the machine's own stalls, and proves little. No order was lost in any.

A door needs about 3.5 s to learn that an operator is late, and the orders of those seconds wait. So a short run shows that in its p99.

In the simulation, with five usually prompt operators and two liars that pass at once and withhold, none of about 50,000 orders was lost. A door that
says `valid` at the fifth pass, or after a grace of a second, loses orders within 100 seeds: both are planted bugs. With a slow operator as well, and all
three starting at once, the first 10 s of orders are lost (25 a seed, at 2.5 a second), and none after.

**The first rule for doubt was wrong.** A verdict that was missing after 5 s meant a minute of doubt, and more each time. On separate machines at full size,
honest verdicts were that late in the burst, each door came to doubt four or five operators, and all waited for the slow one again. Now the doubt ends when
the verdict comes, and an audit in which over f are missing, or the door itself, is taken for the door's own lag.

## The stall at full size

`acme-headline` on seven 8-core machines issued 118,000, 41,000, 29,000 and 18,000 of 250,000 a batch, and one batch was 52 s late. No small run had shown it.

- The review, four times a second, read each waiting challenge's order, and with tens of thousands waiting those came from disk: 25 s of CPU in 60.
- It ran inside whatever event came next, so once it took over 250 ms, every event ran it.
- The node's loop took the same lock to ask for a verdict. So the close queued behind ACME, and peers seemed to be down.

Waiting now reads nothing, the review runs once for each `Ready`, and the node and the validator only add to a queue. Tests pin the first and the last. The full-size run was not repeated for
this entry. At a seventh of its rate, a door doubted at most two operators, the dead one included, and refused no order. Half of that load is junk, and ACME tried all of its names at once, so a busy door now tries one name first. Asking three operators first, as native requests do, would be
safe too, since the door says when the response may come down. It would save only two fifths with five prompt operators, and is not built.

## CPU

The target was 1.75 times the release's certificates for each CPU-second on `clean-acme`. **It is missed.**

| Build, against the release in the same run | Release | New | Ratio |
|---|---|---|---|
| A step every 25 ms | 1,081; 938 | 1,348; 1,065 | 1.25; 1.14 |
| Every 50 ms | 938 | 1,126 | 1.20 |
| Every 100 ms (p99 of the receipt 1.06 s, against 0.53) | 938 | 1,204 | 1.28 |
| 25 to 100 ms, by the size of the last step (kept) | 1,133; 1,034 | 1,326; 1,405 | 1.17; 1.36 |

Signatures went from about 3.7 to 2 for each operator and order:

- **The client's request for a challenge is no longer relayed.** It never made a pass more true. All it did was stop another operator from spending a name's one
  try early, and naming the door in the order's ID does that for nothing.
- **Only the door checks the CSR's own signature.** A native request proves no possession at all.

Messages moved from HTTP/2 calls to a stream. The guess was that these would give most of the target. They gave about a quarter, and the evidence that is now
synced for each pass and yes took some back. The profile is flat: serving clients 32% (a third of it P-256), validation and its evidence 22%, the finalize
proofs 14%, peers 10%, the node 7%, the order store 5%. P-256 and validation alone are about 60% of what the target allows.

| Reading a finalize request | Time |
|---|---|
| Parse only: the experimental JSON module (dropped) | 3 µs |
| Parse only: go-jose's JSON, which also minds case and repeats | 11 µs |
| Parse and verify: `jws` | 83 µs, 6 kB |
| Parse and verify: go-jose, without the checks of ACME's profile | 100 µs, 15 kB |

An operator reads two for each order, of about 720 µs. The module saved 2%, and went. go-jose would cost 4.7% before the profile's checks and its garbage, so a
little over 5%. That is close to the line, and `jws` stays.

## Held polls

`go test -tags drill ./internal/acme/drill -run Waiting -waiting 70000 -v`, once each:

| A held poll is | Held at the close | An operator's peak memory |
|---|---|---|
| A handler that waits | 63,106 | 965 MiB |
| A hijacked connection and a timer | 65,131 | 566 MiB |

The first version answered at any news, the owner's or not. lego then slept for 140 s, which a drill caught. With 20,000 files a door holds only 9,400, so
250,000 could not be tried here. Polls that are not held stay out of the first second after a close; that gain was not measured.

## What the tests found

| Found by | What |
|---|---|
| The simulation, seed 70 | An operator that lost its disk and was asked again, after the response had come down, said no in spite of its own pass |
| `ci/lost-disks` | A finalize that was repeated at another door carried no passes, so a forgetful operator said no |
| A starved machine | An order that expired between two names blamed the site for the first refusal |
| Planted bugs | Two in the search for an order were missed, because in the simulation every operator judged every order in the end |
