# `doctor` passed orders that the operator could not open

**Found by** a model-run test of the operator's tools. A restore left `acme/orders` to root. `doctor` exited with 0, and the operator did not start.

**Cause.** The check dropped every error but damage.

**Fix.** It reports a folder that cannot be read. For any folder, a lack of permission is a failure whose fix is `chown`.

**Test.** `TestACheckReportsAStoreThatCannotBeOpened` failed.

**Cost.** None.
