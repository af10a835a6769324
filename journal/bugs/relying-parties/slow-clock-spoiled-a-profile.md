# A very slow clock spoiled a Chromium profile

**Found by** a model-run test of the owner's manual. With the clock 60 days slow, `heads` exited with 0, and Chromium later refused a good site.

**Cause.** The files were dated by that clock, so Chromium took them for stale.

**Fix.** They are dated no earlier than their window's close.

**Tests.** `TestASlowClockDatesNoProfileBeforeItsWindow`.

**Cost.** None that is known.
