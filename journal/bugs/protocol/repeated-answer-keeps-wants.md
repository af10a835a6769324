# One liar made honest operators keep their wants for ever

**Found by** an independent test of the core with a lying operator, in the fix that stopped asking a busy peer twice. In 85 s each heap grew by 36 MiB, and the loop took most of a core.

**Cause.** A want that nothing needs was kept while its peer was still answering earlier ones. The liar sent one parcel again every 50 ms.

**Fix.** Such a want goes 10 s after it was asked for.

**Test.** `TestARepeatedAnswerKeepsNoWantForEver`. **Cost.** None seen. **Not taken.** Counting only new answers: a liar can ration those too.
