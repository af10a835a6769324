# An operator that moved was not dialled at its new address

**Found by** an independent test of the runbooks. It moved when the clock said that the amendment was in force. With two others down, the old policy's last window never came.

**Cause.** Peers tried the coming address only once that window was published, which needed the mover.

**Fix.** Throughout a handover, dials take turns among all of an operator's addresses. Its key tells it at any. The runbook waits for the window.

**Tests.** `TestAPeerIsReachedBeforeAndAfterItsMove`.

**Cost.** The links to a mover are made again once more, when the amendment is recorded.
