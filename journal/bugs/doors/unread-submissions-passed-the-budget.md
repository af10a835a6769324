# Unread answers to submissions held three times the listener's budget

**Found by** a model-run test of overload. With 64 MiB, 1,200 calls of 1,000 empty requests held 225 MiB.

**Cause.** A submission paid for its body, and not for its results.

**Fix.** `readBody` charges 1 KiB for each item of any bulk call, before it is parsed. Beside that, an amendment that finds no room gets `tryLater`, and no longer `malformed`.

**Tests.** `TestTheResultsOfASubmissionArePaidFor`.

**Cost.** A full bulk call takes 1 MiB more of the budget.
