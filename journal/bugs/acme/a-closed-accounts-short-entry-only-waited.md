# A deactivated account's short entry said only that it was waiting

**Found by** a model's reading of the statuses.

**Cause.** Nobody endorses another entry for such an account, but the status knew only of revocations.

**Fix.** It names the deactivation, and has `last_chance_passed`. A late signature still completes the entry.

**Test.** The drill `TestAnOrderWithAShortEntryStaysProcessing`.

**Cost.** Two more reads for the status of a short entry.

**Since replaced.** Now that [accounts come from the log](../../decisions/accounts-from-the-log.md), an entry is mended whatever becomes of its account.
