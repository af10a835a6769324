# After a suspend, a relying party kept its old view for up to an hour

**Found by** reading, in an independent test of the clients. It went on accepting what had been revoked meanwhile.

**Cause.** `Updater.Run` slept until the next close on one timer, and timers stand still while a machine is suspended.

**Fix.** It looks at the clock every five seconds, and goes on when either the clock or the timers say so.

**Test.** `TestRunCatchesUpAfterASuspend`, with a clock that jumps. No machine was suspended.

**Cost.** A wake-up every five seconds, and no more calls. A handshake in the first seconds after a resume still uses the old view.
