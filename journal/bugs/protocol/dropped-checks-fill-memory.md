# Dropped checks took 4 GiB of each peer

**Found by** a model-run test with a mock traitor. It asked for checks of hosts that answer 429 with `Retry-After: 1800`, and dropped each lot before the next. A peer grew from 54 to 4,119 MiB in two minutes.

**Cause.** A drop gave the door its budget back, but the timer for the retry kept the whole request for half an hour. So did the timers of a request's other names after its final no.

**Fix.** A job has a context, which ends with its last asker or its verdict, and with it every wait for a retry or for its account.
Holding the budget until the timer fires was not taken: honest doors drop failing requests too, so any client could have kept their budgets spent.

**Tests.** `TestADroppedJobDoesNotWaitForItsRetry`, `TestADroppedJobDoesNotWaitForItsAccount`, `TestTheValidatorHearsOfADropAtOnce`.

**Cost.** A context for each check. A dropped one that is in a queue stays until the next sweep, at most 3 s.
