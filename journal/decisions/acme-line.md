# ACME orders in the line

## The problem

certbot, lego and dehydrated exit at the first 503. A front door had four limits of its own for load, and each ended in one: 6,067 good owners were turned away in a burst
that was over in 20 s. Orders now stand in the same line as native requests. Nothing about the place is on disk: a challenge is `processing`, and whichever call finds it
neither tried nor in line joins. That one rule covers a restart, a place dropped from a full line, and a client that comes back.

Finalize had the same flaw. It now answers `processing` after 20 s, with the request on disk, and the door goes on. The request is stored only then, so the usual order pays nothing.

## What went wrong on the way

`ci/acme-slow-validators` offers over twice what the validators can do, half through ACME, with a period of 4 s. One run each, on two cores:

| Build | Issued | Rejected after a receipt | In the sixth batch |
|---|---|---|---|
| The second release | 1,468 | 0 | 198 |
| In line, with a turn forced at the longest wait | 661 | 134 | 8 |
| No forced turn; a client that hangs up leaves | 628 | 136 | 14 |
| The challenges' span a tenth of a period, at most 5 s | 1,134 | 74 | 153 |
| Jobs go before challenges once they have under fifteen spans left | 1,295 | 0 | 172 |

The forced turn was the first guess at the cause, and the run shows that it was not: five seconds of challenges in a four-second period were. It stays out all the same, by reasoning
alone. Under lasting overload every order would reach the longest wait, and the line would then hold nothing back. So 200 s is kept by refusing new orders, which is a forecast.

The release still issues more there. Those owners give up after 2 s, often after their turn, and the release had turned them away before any work was spent.

## How good the forecast is

With stock clients, 24 sockets and a period of 60 s, so that the longest wait is 20 s, batches were offered 4,000, 9,000 and 21,000 good orders. Seven operators and the load shared four cores.

| Held new orders look again | Issued in each batch | Admitted, and then lost |
|---|---|---|
| Twice a second (a drill ran beside it at first) | 3,924; 4,020; 3,409; 5,506; 3,100 | 1,878 |
| Once, after 20 s | 3,927; 4,112; 3,677; 4,980; 1,499 | 1,016 |

All that were held passed at the first dip, before any had joined. Those still lost waited until their orders expired, at no cost to the validators. By reading, they are accounts with several
places: the forecast counts only those now in line, while later owners go ahead of an account's second place.

## Where the CPU goes

In `clean-acme` at 600 orders a second, of 27.7 CPU-s over seven operators: clients' calls 32%, checking finalize proofs 21%, checks of sites 16%. All work under the orders' lock was 3.3%, or 18 µs an order at each
operator, and the loop that stores and sends 4.0%. Storing was 2.6%, for 19 writes of an order across the consortium, of which the door's extra five are a quarter. So those were left, as was the second
sync before a yes, which no client waits for. Orders are now read before the lock is taken; that was not timed.

## A collapse that the line did not see

On separate 8-core machines `acme-reissue` issued 55,806 of 60,000, and then 17,681 of 100,000. The CPU was full and peers dropped ACME packets, yet the line was empty, with room for 1,698.
So the queue was before the validators, where nothing counts it. By reading, it was at the orders' lock: thousands of clients' calls stood there with one reader for each peer, and with one
goroutine that took the lock anew for each result. Clients now queue among themselves first, and results go in 64 at a time.

That cause is not proved. On four cores shared with the load the collapse does not appear. There the same overload issued 6,737 (beside a build) and 8,232 before the change, and 10,389 after it.
