# With two operators out, a few orders stay `processing`

This is open. [One attempt](../../experiments/more-passers-for-a-short-entry.patch) has the door look for passers until the entry is complete, and gives a slow site's visits longer.
It was left out. The test of the first part failed five times in five, for a cause that was not found. The second part never ran on processes.
Stock clients take their responses down before they finalize, so more passers alone could not cure it.
