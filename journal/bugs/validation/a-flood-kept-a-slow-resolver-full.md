# A flood kept a slow resolver full, and nothing was issued

**Found by** a model-run test of the core. Two operators lied with `flood`, and each resolver answered 800 queries a second from a queue of about 7 MB.
None of 16 requests and orders was issued in 40 to 60 s, and health showed no problem. Without the flood they took a second.

**Cause.** The gauge saw its controls go missing, and slowed the lookups, but never to under 250 names a second. With their resends, that is more than such a resolver answers.
Its queue never drained, so honest queries timed out with the rest. Doors did take turns. We first blamed the bound of 24,000 lookups in flight.

**Fix.** While over nine in ten controls go missing, the pace may fall to 32 names a second. Short of that the floor is still 250, but it no longer raises a lower pace.

| Floor | Clients that come 8 s into the flood | 45 s into it |
|---|---|---|
| 250 | 0 of 16 | Not run |
| 32 | 15 of 16, in 23 to 35 s | 16 of 16, in 2 to 8 s |
| 32 only at total loss | 15 of 16, in 19 to 33 s | 16 of 16, in 3 to 9 s |

Each is one run of seven processes, at a period of 20 s. The order that failed got 503 in the second row, and expired at finalize in the third.

**Not taken.** The plain floor of 32. On a link that loses a fifth of its packets, answers fall with the pace, so it would sink to that floor for no gain.

**Tests.** `TestASlowResolverIsSentNoMoreThanItAnswers` fails with the old floor. `TestALossyLinkKeepsItsPaceAndRegainsIt` covers the rest.

**Cost.** After a resolver has been down, the pace starts from 32 and not 250. By its rate of growth that is about five seconds more, though a model-run test with a real unbound saw no difference after outages, or at 30% loss.
It did find a new bug. A working resolver that takes 0.6 s for every answer, or drops queries for the root, misses every control and is held at the floor: 300 names took 8 to 10 s, and not 2 to 3.
`TestKnownBugAResolverWithLateControlsIsHeldAtTheLeastPace` shows it. No cure was tried. The fix stays, since nothing was issued without it. The control [no longer needs the root](the-control-query-needed-the-root.md).

**Still open.** The flood's first burst sets out before any control is missed, and takes half a minute to drain. `TestKnownBugAFloodFillsASlowResolverBeforeItIsPaced` shows only that cause.
By arithmetic, a resolver that answers under about 150 queries a second still stays full. The flood was not tried with a real unbound.
