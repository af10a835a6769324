# Silent sites with three addresses took every socket

**Found by** an independent test of validation. With 2,048 files, 700 such sites took 94% of them, and a good site waited 30 s.

**Cause.** A visit counted as one socket, and raced three.

**Fix.** A visit's second and third connections come from what visits leave of the checks' 45% of the files, which is at least a sixteenth. With none to spare, an address that has not connected in 4 s gives way to the next.
One that has connected keeps its socket on the first and third attempts, and gives way on the others.

**Tests.** `TestSilentAddressesTakeOnlyTheSpareSockets`, `TestAGoodSiteNeedsNoSpareSocket`, `TestVisitsAndTheirSparesFitTheFiles`.

**Cost.** Where the limit on files binds, a sixteenth fewer visits. With no spares, a dead first address costs 4 s in place of 1.5, and one that hangs costs an attempt.

**Not taken.** Three sockets for each visit: two thirds would nearly always be idle.
