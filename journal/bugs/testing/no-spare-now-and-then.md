# `ci/junk-overload` now and then broke `P4/no-spare`

**Found by** CI. At 81b42321, one order of several names among 1,980 was acknowledged within two seconds of its fifth pass, with no sixth. The machine's host was taking a quarter of its CPU.
[The core before slices](../../reviews/review-of-the-entrance-and-scouts.md) did the same once. Neither record was kept.

**Cause.** The checker asked more than the manual promises. A door waits for a spare at each name, and the checker wanted that wait after the last. An operator that has missed one name is not awaited for the next.

**A first fix, at e0d6b9d8,** made the rule go by name, which was weaker. That rested on a reading of the code, until a model reproduced the failure.

**The reproduction.** Of 150 orders at a period of 10 s, half had two names. For one second, operators 6 and 7 had `slow-validation` with a delay of 4 s. That fault's lines were then taken out of the record, as a machine's own stall leaves none.
The old rule failed seven orders, and the five that it named all had two names. The rule by name failed none.

`junk-overload` with 24 sockets and more names did not provoke it: both rules passed its 1,357 orders.

**Fix.** The old rule is back, and the door keeps it. An operator that has missed a name can now make that up, so it is worth a wait. If an order would have just five passers,
its last name waits for the others until two seconds after the latest fifth pass. That also covers two that became late after the first name, which broke either rule.

**Test.** `TestTheLastNameWaitsForOneThatMissedTheFirst`.

**Cost.** Up to two seconds for such an order, unless the others are down. If a stall silences two operators for over two seconds, a door rightly stops waiting for them, and by reading the rule would still fail.
