# A door that had just started trusted withholders for five seconds

**Found by** `ci/bare-quorum` at adf77153, on four cores. It lost 11 of 2,400 good requests, and six of them were at operator 1, which had restarted two seconds before operator 3 lost power.

**Cause.** A door's doubts are in memory. After a start it took five seconds without a yes to doubt an operator again. Meanwhile a withholder's pass made the fifth,
the owner took the response down, and the honest operator that came back had nothing to check.

**Fix.** One that has endorsed nothing since the core opened is doubted after one tick. Its first endorsement ends the doubt, so an honest one that is slow costs only a wait for the others.

**Not chosen.** Doubting everyone at a start makes a new door's first orders wait for dead operators. Storing the doubts adds a record for a second's gain.

**Test.** `TestOneThatHasNeverEndorsedIsDoubtedAfterATick` failed before. Orders that become valid within the first tick still have this risk.
