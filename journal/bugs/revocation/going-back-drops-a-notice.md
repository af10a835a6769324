# Going back dropped an urgent notice without a word

**Found by** an independent test of the fix for [later-notice-refused](later-notice-refused.md). After `downgrade`, no door served a notice. In a mixed consortium, `submit` said that the old operators would fetch it.
Reading also showed that a start after half a `downgrade` had no orders.

**Cause.** Earlier releases cannot read the notice's second version, and `downgrade` did not look at it.

**Fix.** `downgrade` refuses while it has such a notice, and `submit` says who must upgrade. A start puts back the orders of a `downgrade` that was cut short.

**Tests.** `TestALaterNoticeReplacesOneThatStartsAfterIt`, `TestAStartUndoesHalfADowngrade`.

**Cost.** No way back while that notice is wanted. Installing an earlier release without `downgrade` still drops it.
