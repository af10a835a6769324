# An entry could rest on CAA checks of 8 hours and 2 minutes

**Found by** a review, after [two seeds of the simulator](../../superseded/a-yes-said-again.md).

**How it showed.** In a test of the tally, a stranded entry was made again on yeses that were past their 8 hours.

**Cause.** Past a request's first chance, the tally dates a carried yes from the opening of its batch. An early order and a cached answer can be two minutes older.
Nor was anything allowed for the time between the reports and the signatures.

**Fix.** An operator dates its report five minutes ahead. The cut's time is used for nothing but the age of yeses, so each stops counting that much sooner.
The tally is unchanged, and earlier releases take such a report. It takes full effect once all have upgraded.

**Tests.** `TestACarriedYesDoesNotOutlastItsEightHours` and `TestAReportIsDatedAhead`.

**Cost.** None for owners: an operator checks CAA again after seven and a half hours.

**Not taken.** A new rule for the tally, which all seven must have before any may use it. Checking CAA only after a batch opens, which would delay early orders.
