# The poll of an unreadable order got 500

**Found by** a model-run test of disk faults, as a lead. Polls failed at once under I/O errors.

**Cause.** The store passed the disk's error on, which no caller knew.

**Fix.** It logs the error, and says that it cannot tell. The door then holds the call and looks again, as it does while the log is behind.

**Test.** `TestAnOrderThatCannotBeReadIsInDoubt` failed. It was not repeated on a running door.

**Cost.** Such a poll is held, and ends with 503 if the fault lasts.
