# After an outage, `status` said that batch 0 was never published

**Found by** an independent test of the runbooks. Windows 0 to 31 were published, and four operators were recovering.

**Cause.** It took "serves no window" for "has none".

**Fix.** While no operator serves the log, the next batch is the median of their own words, marked as such, or unknown.

**Tests.** `TestReports`: all restarted, and all rebuilt.

**Cost.** `next_batch` and `next_close` in `--json` can be null.
