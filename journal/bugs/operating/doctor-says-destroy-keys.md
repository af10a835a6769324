# `doctor` told a departing operator to destroy keys that the log still needed

**Found by** an independent test of the runbooks. The old policy's last batch was overdue, the operator did as `doctor` said, and the log ended.

**Cause.** `doctor` chose the policy in force by the clock.

**Fix.** It goes by the operator's own log, and says to keep running until that has a window under the new policy.

**Tests.** `TestAHandoverEndsByTheLog`.

**Cost.** After an amendment, `doctor --quick` reads the log's live windows.
