# A door whose disk hung did not answer a new order

**Found by** a model-run test with a frozen file system. There was no answer in 40 s.

**Cause.** A client's wait for its write ended only if the write returned.

**Fix.** It ends after 25 s, with 503. That also covers the start of a challenge and a deactivation.

**Test.** `TestADoorWhoseDiskHangsRefusesAnOrderInTime`. **Cost.** A timer for each such wait.
