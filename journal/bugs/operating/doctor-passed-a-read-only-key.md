# `doctor` passed a key file on which the operator would not start

**Found by** a model-run test of the runbooks. At the founding, the file had mode 400.

**Cause.** `doctor` read the keys, and never made the start's test that the file can record its log.

**Fix.** It makes that test. It fails where the start would, and otherwise warns that an amendment could not be recorded.

**Tests.** `TestAKeyFileThatCannotRecordItsLogFails`.

**Cost.** None.
