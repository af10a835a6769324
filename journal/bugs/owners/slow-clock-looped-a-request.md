# At a short period, a clock that was two periods slow made `request` loop

**Found by** a model-run test of the owner's manual. Each request was put off until it expired.

**Cause.** The client asked the time only if the request's batch was still open by its own clock.

**Fix.** It asks after any expiry.

**Tests.** `TestAClockThatIsTwoPeriodsSlowIsFoundOut`.

**Cost.** An update of the view from three operators when requests expire, at most once a second.
