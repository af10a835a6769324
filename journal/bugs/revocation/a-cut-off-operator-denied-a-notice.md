# An operator that was cut off said that there was no notice

**Found by** a model-run test of every route's answers. Three operators had missed a notice of early renewal, and a client believes three.

**Cause.** A notice is signed, so its route was not gated. Its absence is not signed.

**Fix.** Owners are told of none only if a quorum has lately said so too, as for renewal information. Peers still get a plain answer, or none could become sure.

**Test.** `TestEveryRouteProvesItselfOrPassesTheGate` has this route.

**Cost.** In an outage the call takes 3 s, and `renew` warns that it cannot tell.
