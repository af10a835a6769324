# Two liars chose the advice for a failed challenge

**Found by** a model-run test of the core. Two operators refused everything, and a third saw a CAA record that forbids. The owner was told to check that every server has the response.

**Cause.** The commonest problem gave the advice once three had failed, whatever their problems.

**Fix.** Advice takes three operators with the same problem. Otherwise the detail says that the reasons differ.

**Test.** `TestTwoLiarsChooseNoAdvice`.

**Cost.** A site that two operators cannot reach, and one cannot resolve, no longer gets the hint about geo-blocking.

**What is left.** The type is still the commonest, as a test showed. Two liars and one honest no look the same as two honest noes and one liar, so no choice is true in both.

**Fixed since.** No type is true in both, so the answer says that it cannot tell: `compound`, with a subproblem for each type, unless three agree. `TestAProblemIsCompoundUnlessThreeAgreeOnItsType` replaces that test, which demanded `caa`. The lab checks the first subproblem against the site, as it checked the commonest type before.
