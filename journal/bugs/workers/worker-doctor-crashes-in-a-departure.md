# `worker doctor` crashed once an amendment removed its operator

**Found by** an independent test of the operator's tools. **Cause.** It looked for the operator's URL in the newest policy. **Fix.** It takes the last policy that has the operator.

**Test.** `TestALeaversWorkerIsExamined`. **Cost.** None.
