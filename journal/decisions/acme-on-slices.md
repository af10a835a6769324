# ACME orders on slices

**Problem.** An order got a receipt at finalize and its certificate at the close, so lego, Traefik, certbot and Caddy's on-demand TLS all gave up at their default time-outs.
The order machine also gave verdicts that could wait for seconds, where the new core asks for an answer at once.

**Result.** `TestStockClientsNeedNoClose`, just after fa9c51b6: seven operators and six clients at once on four cores, a period of an hour, one run. Each figure is the client's whole run.

| | lego | Caddy on demand | Caddy | Traefik | certbot | dehydrated |
|---|---|---|---|---|---|---|
| Healthy | 1.0 s | 1.0 s | 2.8 s | 3.8 s | 4.9 s | 6.6 s |
| Two dead | 1.3 s | 1.3 s | 1.3 s | 2.9 s | 5.0 s | 5.7 s |

## Decisions

None of the options below was timed by itself.

| Question | Chosen | Not chosen |
|---|---|---|
| A fact that an endorser lacks | It says "not yet" and starts what would find it out. The door's next parcel gets the answer. That removed the lists of cases that were put off, parked and recalled | Waiting inside the parcel, which holds up 255 other requests |
| The sync at finalize | None of its own. The request leaves only after its stamp is synced, and the same write has the key | Two syncs in a row, each after a step's gap of 25 to 100 ms |
| Who has passed | The door goes on listening after `valid`, and tells the core of an operator that has made up every name | Naming every operator that did not fail: parcels that cannot be sealed would go out for two batches |
| A doubted operator's pass | It starts no grace, but counts once nobody who is up is left to answer | Never counting it, or waiting for the dead as before. With two dead, one doubt of an honest operator would cost every order the deadline of 72 s |
| Where doubts come from | The core, which sees each yes and signature | The orders' own audit of statuses, which have no verdicts now |
| A stamp at an operator that gave no yes | Taken from three peers that agree, when a poll needs it | Taking it from any parcel: another door could copy the request with a false stamp |
| The profile and `replaces` | In the salt, so the ID hashes them | Notes among the passes, which an operator that missed the request lacked, and a liar could alter |
| Polls | Two rooms: one is emptied at each slice, and the other only at a close | One room, in which each slice would wake an hour's crowd |

## Wrong guesses

- The core first doubted a withholder only once a request had fallen short, so each doubt cost an order. It now also doubts one that has endorsed nothing for 5 s after being sent what it passed.
- Every name first had the two seconds. lego and dehydrated take names one by one, and `ci/hard-day`, with one operator 2 s late, lost 4 of 450 orders, all of ten names.
  An operator that is always late now has them only for the first.
- A finalize first waited only until the call's 20 s were over. One that had spent those at a crowded entrance got 503 at once, where it used to get `processing`.
  `TestOnlyACallThatStartsSomethingIsRefusedForWantOfATurn` showed it. A finalize now has five seconds more.

## What it costs

Without late answers, a poll for which there is no file is answered at once. dehydrated ignores `Retry-After`, and so does certbot 2.1 after finalize, so they then come back every second.
That matters in a long line, and for an hour's crowd under `instant = false`.
