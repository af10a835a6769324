# A name was valid while a healthy operator was still visiting its site

**Found by** a model-run test of ACME orders under faults. Sites answered one operator four seconds late, and two others died at finalize: 19 of 20 orders hung. The simulator's `--acme` seed 920215 lost an order in the same way, to two liars that withheld their yeses.

**Cause.** The door said `valid` two seconds after the fifth pass. The client took its response down, the last visit failed, and six passers cannot bear two faults.

**Fix.** The door waits for every operator that is up, for 20 s after the fifth pass, or a quarter of a shorter period. One that was habitually late when the challenge began still gets two seconds. So does one that has given no result since it last held a name up: without that rule, a broken resolver cost every order of a drill 20 s.

Waiting for the challenge's whole 72 s was not taken: the source of Apache's mod_md shows that it gives a challenge 30 s. Nor was waiting for the habitually late: at 1,500 orders a second, one slow operator would keep 30,000 more polls held.

**Tests.** `TestValidWaitsForTheRestWhileAClientWould`, `TestOneSlowCheckBesideTwoWithholdersLosesNoOrder`. Three tests and the simulator's rule `waited` bounded the wait at two seconds from the first order. They now do so once the door has seen the habit, and bound the wait before that.

**Cost.** A slow site's order takes its slowest visit. When an operator turns slow, the orders of the first two seconds, or the first six names, wait up to 20 s.

**No fix is possible** for an order that only five passed, whose response is gone, while one of them is down: `TestKnownBugAnOrderThatOnlyFivePassedWaitsForEachOfThem`.
A certificate needs five that each saw the response. To withhold `valid` until a sixth has passed would stop all issuance while two are down.

**Seen in `ci/all-at-once`,** on four busy cores. Operator 8 lost its power 0.7 s before 6 lost its disk, and they validated again only after 3.7 and 6.8 s. Orders of those seconds had five passers that were up.
One of them, 4, was put on an old disk before 18 finalizes were sealed, and at a period of 6 s their orders ended before it had recovered.
`8ae4f6ed` does the same: with 8 down for 4 s, and 4 stopped sooner and for 6 s, it lost five finalizes with the same answer. Unforced, it lost no finalize in three runs.

**A trial of the wait for a sixth.** The last name of an order with just five passers also waited for operators that were down, for the challenge's 72 s. Two were stopped, and one of the five died before the finalize.

| The two return after | Ready after | Finalize |
|---|---|---|
| Either time, without the change | 0.08 s | 503 |
| 10 s | 10 s | 200 |
| 200 s | 72 s | 503 |

It was not kept. With two dead, every order would take 72 s, which loses mod_md, and the simulator's rule `waited` failed at its first seed. Waiting only in the first seconds of an absence was not tried.
