# An operator that was down across its rotation never signed its old key's windows

**Found by** reading, in an independent test of the operator's tools. An entry that needed that signature had no standalone form.

**Cause.** The list of missed windows stopped at a change of key, though the operator still had both.

**Fix.** It stops only where the operator had no seat. Each window is signed with the key that its policy lists, if the operator has that.

**Test.** `TestWindowsMissedUnderAnOldKeyAreToBeSigned`, and the drill `TestWindowsMissedInARotationAreSigned`.

**Cost.** None. `amend retired` does not wait for these signatures, so the runbook has the operator catch up first.
