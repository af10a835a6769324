# The old bugs, tried on the new core

**The problem.** Each of the 169 bugs of 0c3b93c, and ten of 7b43e8ed, has a script that shows it on real processes. The scripts are kept outside the repository, and were written for a core with receipts.
Someone who wrote none of the product ran them on f9ef1eb7, up to eight at a time on four cores of a busy machine.

Most could not get past their first request. So a copy was mended: a status, or an order's `lanternRequest`, stands for a receipt, and a pending request is sent again. Nobody else has checked that copy.

| Bugs of | Gone as written | Gone in the copy | Show | Cannot tell | Not run |
|---|---|---|---|---|---|
| 7b43e8ed | 8 | 2 | 0 | 0 | 0 |
| 0c3b93c | 31 | 88 | 8 | 36 | 6 |

Of the first two, the one for status calls looked for a receipt, and Apache's for a page that has moved. Apache still exits without its recipe.
Many of the 88 were run only in the copy. A few pass only because the trigger now gets a refusal, so that nothing is promised: both of the revocation by authorizations are such.

Five showed until they followed today's manual:

| Story | What the script had to do |
|---|---|
| A rotation ends the log | Wait for `lantern amend retired` |
| The steps for a stolen key miss the served one | Run `lantern stolen` |
| A zone stays dead after its outage | Set `infra-host-ttl`, as the shipped resolver does |
| Renewal information misses a revocation | Accept a window in the past, in place of a short `Retry-After` |
| A newer certificate revokes for only six batches | Get it in a later batch. One of the same batch is refused as "older than the certificate", which is not true |

## Those that show

| Story | Is it back? |
|---|---|
| Certificates are issued on old CAA checks | No. They are now entered before the script's outage begins |
| A late answer outlasts its bound | No. The script waits for the end of a chunked answer, and there are no late answers now |
| A lying door closes an account; hidden signatures revoke sites in Chromium | They never went. Both are limits with no cure |
| Odd sites and an odd exponent; an operator's own firewall | The first are such limits too. A firewall that drops packets to one site alone is still blamed on the site, as the manual says |
| A restart in a handover waits for the newcomer | It is a known issue |
| A hung worker behind HAProxy ends clients; a busy worker's calls get `badNonce` | Not settled. 1 of 400 and 48 of 9,010 clients exited at `badNonce`, on starved cores. At 8f559ea9 it was 5 of 400, and none of the 9,010, though most of those were lost to time-outs and other errors in both runs. The threat model allows for `badNonce` when a balancer gives up on a worker. The first script's HAProxy also waits 36 s, where the shipped one waits 26, and it was not tried with that |

## Those that cannot tell

These runs say nothing either way. The reviews named `stories-*` say which Go tests took the old core's stories over.

| Why | Stories |
|---|---|
| The liar is built on the old core (5) | One liar stops publication, in two ways; loses a batch's outcomes; takes gigabytes; has a lane that is slow to fetch |
| It needs a request that is acknowledged and waits for the close, or an entry that is stranded until then (19) | An outage deletes orders, in three ways, or rejects passed requests; a key change kills orders; a restored or killed door calls an issued order `invalid`, in two ways; a deaf door does; others do a batch early; `pending` after publishing, in two ways; a restart ends the retries; five passers and one dies; two liars and a restart; stranded entries after a restart; a later entry outlasts a decision, or a notice; an operator without an old list signs receipts; evidence after a rotation |
| It needs polls that wait (3) | A broken link ends held polls; they exceed a worker's memory; a restart brings the crowd back at once |
| It damages files of the old store of orders (3) | A damaged order is never mended; gets no verdict; the store never reopens |
| Its trigger did not come about (4) | A state file goes back; a torn backup revives accounts; a kill forgets the rations; going back to `e9294e5`, which is no longer offered |
| It ran out of time (1) | A kill and a second key change close an account |
| It misreads a status (1) | The alert for refusals is blind. At a batch's `capacity`, 240 of 300 requests were told to wait in line, while that alert's ratio was 0 and `lantern status` said "Healthy" |

## Not run

Five more with liars among the old lanes and holds: two liars and a restart, liars that claim room and say no, liars that swell the lists, large forks that hide evidence, and a request never made that is `rejected`.
Nor was the flooded batch at an operator of `e9294e5`, which cannot run beside this release.
