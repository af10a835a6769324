# An unreadable log looked empty

**Found by** a model-run test of disk faults, as a lead. Under I/O errors, `/v1/tip` gave 200 with no windows. A store whose only window is damaged does the same, and its view is 404.

**Cause.** The server took an empty view for a log before window 0, though the store knew of windows.

**Fix.** It answers 503.

**Test.** `TestALogThatCannotBeReadIsNotEmpty` failed.

**Cost.** A new mirror's tip is 503 while it copies its first batch.
