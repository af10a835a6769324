# No reader could use an export on a store that says 403 for a missing file

**Found by** an independent test of exports. `verify`, `heads` and `watch` all failed at `/v1/update`.

**Cause.** Only 404 led a reader to the files that an export has. **Fix.** 403 does too, for updates and for bulk reads.

**Test.** `TestAnExportMaySayForbiddenForAMissingFile`. **Cost.** One more call to a source that forbids everything.

**Not taken.** Reading every 403 as 404: a refusal would then count as a denial, such as of an amendment.
