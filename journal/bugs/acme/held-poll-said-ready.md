# A held poll called an acknowledged order `ready`

**Found by** a model-run test of disk errors, at an operator that had missed the order's parcel.

**Cause.** The poll had the order from the log. When it woke the log could not be read, so it took the operator's own record, which had only its checks.

**Fix.** It answers 503 then.

**Test.** `TestAHeldPollDoesNotSayReadyOnceTheLogCannotBeRead`. **Cost.** None.
