# `ci/junk-overload` now and then broke `P4/no-spare`

**Found by** CI. At 81b42321, one order of several names among 1,980 was acknowledged within two seconds of its fifth pass, with no sixth. The machine's host was taking a quarter of its CPU.
[The core before slices](../../reviews/review-of-the-entrance-and-scouts.md) did the same once. Neither record was kept.

**Cause.** The checker asked more than the manual promises. A door waits for a spare at each name, and the checker wanted that wait after the last. An operator that has missed one name is not awaited for the next.

**Fix, at e0d6b9d8.** The rule goes by name. That rested on a reading of the code, until a model reproduced the failure.

**The reproduction.** Of 150 orders at a period of 10 s, half had two names. For one second, operators 6 and 7 had `slow-validation` with a delay of 4 s. That fault's lines were then taken out of the record, as a machine's own stall leaves none.
The old rule failed seven orders, and the five that it named all had two names. The rule by name failed none.

`junk-overload` with 24 sockets and more names did not provoke it: both rules passed its 1,357 orders.

**Cost.** None. If a stall silences two operators for over two seconds, a door rightly stops waiting for them, and by reading the rule would still fail.
