# A DNS hook ran beside another's long call

**Cause.** A call gave up the floor after a minute, so that a hung program held up no other. A hook that was only slow could then lose its edit of a zone.

**Fix.** A call keeps the floor until it ends or is stopped. Alone, that would give other programs one order for each ten minutes of a hung one. So each program's time beyond a minute a call is added up, and a program waits while another with less has calls to make.

**Cost.** A hung program delays the others by ten minutes when they present, and again when they clean up. It was one minute for each of its calls.

**Tests.** `TestNoHookRunsBesideALongCall`, `TestAProgramThatHangsDelaysOthersOnlyOnce`.
