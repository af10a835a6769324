# Some runbooks worked only once on a machine

**Found by** a model-run test that ran them all in turn on the same machines. Each draft refused to replace the `change.amendment` or decision of an earlier one. A third replacement of `wal` failed, and left the damaged folder in place.

**Cause.** No step removed those, and the drills did so themselves.

**Fix.** Each step first removes its file or folder, as that for a rotation did.

**Tests.** `TestRunbooksForAmendments` and `TestMassRevocationRunbook` now begin with such files, and failed with the old text. The step for `wal` has no test.

**Cost.** Those steps delete what an earlier run left under the same name.
