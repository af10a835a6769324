# An operator that was down across its rotation never signed its old key's windows

**Found by** reading, in an independent test of the operator's tools. An entry that needed that signature had no standalone form.

**Cause.** The list of missed windows stopped at a change of key, though the operator still had both.

**Fix.** It stops only where the operator had no seat. Each window is signed with the key that its policy lists, if the operator has that.

**Test.** `TestWindowsMissedUnderAnOldKeyAreToBeSigned`, and the drill `TestWindowsMissedInARotationAreSigned`.

**A review of the fix.** The runbook could still destroy the old keys before they had signed. `amend retired` now wants one source to show their signature on each live window that lists them: `TestOldKeysAreKeptUntilTheyHaveSignedWhatTheyMissed`.

**Cost.** That fetches up to a window's length of windows. If the operator never runs with the old keys again, it fails until the missed windows expire. An operator that has left is not waited for.
