# An orderly restart gave 503 to much of the crowd that the door had held

**Found by** a model-run test of overload. About 250 of 900 clients exited.

**Cause.** After a start each call waits in its handler for its account. Once room was short it was refused, while the listener went on accepting.

**Fix.** A call about an order waits whatever the room. The listener then stops accepting, and the rest stay in the kernel's queue.

**Tests.** `TestAPollWaitsForARestartedDoorWhateverTheRoom`.

**Cost.** Other callers can wait behind that crowd, for up to 20 s.
