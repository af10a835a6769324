# `doctor` passed a link that was down one way

**Found by** a model-run test in which an operator's firewall dropped two peers' connections. `doctor` said that six of six peers answer.

**Cause.** It only dialled out.

**Fix.** It also reads the running operator's health. A peer that answers, and is not heard there, gets a warning and is no spare.

**Test.** `TestAPeerThatIsNotHeardIsNoSpare`.

**Cost.** One more call for health.
