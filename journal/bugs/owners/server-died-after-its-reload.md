# A server that the reload command had started died at its next line of output

**Found by** a model-run test with `caddy start`. `request` exited with 0, and the first visit ended Caddy.

**Cause.** The command's output was a pipe, which was closed a second after the shell ended. DNS hooks had the same.

**Fix.** If a child still has the pipe, its reading end goes to a `cat` that discards the rest, and ends with the last writer.

**Tests.** `TestAChildMayWriteAfterItsCommandHasEnded`.

**Not taken.** An unlinked file would fill the disk unseen. Our own standard error would keep cron, or whoever reads it, waiting for the server.

**Cost.** One `cat` for each server that a command leaves running. Its later output is lost.
