# Each stale source delayed a revocation by 15 to 30 s

**Found by** a model-run test of running updaters. With one operator and five old exports, they took 22 to over 130 s.

**Cause.** Only the first round went on past a source that had nothing new.

**Fix.** While a window is overdue, a round goes on until some source has it. After eight such rounds only every fourth does, which spares the sources in an outage. Once for each close would miss a window that is late.

**Tests.** `TestStaleSourcesDelayNoWindow`.

**Cost.** While a window is late, a round makes up to eight calls in place of one.
