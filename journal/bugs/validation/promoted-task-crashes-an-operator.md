# A spare check that had just become urgent crashed an operator

**Found by** `ci/junk-overload-native`, in one of two runs of CI. The fix that keeps one owner from a shared host brought it in.

**Cause.** A gate took an urgent rank to mean that the urgent queue had a task. One that has just become urgent is still in the spare queue.

**Fix.** It looks at the queue itself.

**Test.** `TestASpareTaskThatHasBecomeUrgentIsChosenAtAGate`, which panics without the fix. **Cost.** None. Nothing else was tried.

**Afterwards.** A reading of the whole package found no sibling. `TestRandomTasksEachEndOnce` drives a pool through arrivals, promotions, cancels, time-outs and changes of size, and checks its books after each. It too panics without the fix.
