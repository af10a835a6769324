# An operator said yes to an RSA key that it had not tested

**Found by** a review of [the work on CPU](../../superseded/cpu-second-round.md).

**How it showed.** In a test, an honest operator said yes to a key whose modulus is a prime. It takes three yeses from operators that made no test: three liars, or three that still run `5c28eba`.
A wrong name takes five.

**Cause.** An operator skipped the slow test of a modulus once three others had said yes.

**Fix.** The shortcut is deleted, with the wait for those yeses. Each operator tests each key that it says yes to, still only after the request has passed everything else.

**Test.** `TestAPrimeModulusIsRefusedWhateverOthersSay`. `key-test-skipped-on-others-word` is the planted bug.
`TestLiarsAloneAttestNothing` went with the count of yeses that it covered. `TestWhatOnlyLiarsHoldIsSpareWork` at first had no holder, and passed with the like count of holders off by one. It now tries two and three.

**Cost.** The shortcut had halved the test's CPU, so that doubles: each operator pays 0.27 ms for a 2,048-bit key with IFMA, 1.1 to 1.4 ms with AVX2, and 3 to 5 ms with neither.
At 11,200 requests a second that all have such a key, that is 3 cores with IFMA, and 13 to 16 with AVX2, across an operator's workers. These follow from the earlier figures, and no run was repeated.
An operator that follows the scouts says its yes a few seconds sooner.
