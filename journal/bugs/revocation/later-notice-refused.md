# A later notice was refused if it asked for earlier renewal

**Found by** an independent test of the log. A notice that was to start in 72 hours blocked an urgent one.

**Cause.** A notice's start was also its serial number.

**Fix.** A draft that must replace a notice which starts no sooner signs that one's rank too, and ranks one higher. Every other notice keeps its format.

**Tests.** `TestALaterNoticeReplacesOneThatStartsAfterIt`.

**Cost.** A second version of the format. Operators and owners of earlier releases cannot read such a notice; they refused it before, or never saw it.

**Not taken.** A time of drafting in every notice, which earlier releases could then never read. Taking any notice while the held one has not started: a replay would bring the old one back.
