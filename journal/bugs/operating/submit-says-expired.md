# `amend submit` said that an amendment had expired, and the log then recorded it

**Found by** an independent test of the runbooks. An outage held the last batch that could take it for over a period.

**Cause.** The command gave up by the clock, and the tally goes by a batch's scheduled close.

**Fix.** It gives up only once it has verified the last window that could record the amendment.

**Tests.** `TestAnAmendmentExpiresByTheLogAndNotByTheClock`.

**Cost.** In an outage it waits until it is interrupted.
