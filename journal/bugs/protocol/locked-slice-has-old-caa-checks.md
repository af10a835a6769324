# A slice that was locked before an outage is issued on old CAA checks

Open. No protocol of this kind can prevent it.

**Found by** [a review](../../reviews/review-of-the-replaced-tests.md). After an outage of over 8 hours, the slice that was under way is finished as it stands.

**Why no fix is possible.** Operators 1 to 5 precommit a slice, and lose power. In one run 6 and 7 have those precommits, decide and sign. In another they do not. Both then stay down.
When 1 to 5 return, the two runs look the same to them. They must go on, and to decide anything else forks the first run. So the entries are in the log, and each later head covers them.
Nor can any rule bound the time of a fifth signature: once three honest operators have signed, two liars can add theirs a week later.

| Tried on paper | Why it fails |
|---|---|
| Drop an old lock | The fork above |
| Decide the slice, and do not sign it | No later slice can follow, and a signature on any later head makes the same certificates |
| Check CAA again before signing | An operator whose answer has changed has only the two choices above |
| Revoke the entries of every late slice | Three operators that had signed before the outage cannot know whether five had. Certificates in use would die |
| Revoke if five operators state that they had not signed in time | Sound, but one liar's silence or one early signature defeats it when five are up. It needs a new kind of revocation in `apply`, and the certificates exist before it |

**What changed.** An operator that decides a slice over ten minutes after its time logs a warning with its first and last index, so that the operators can decide to revoke.
A leader could cause the same with no outage, and [that is fixed](leader-ages-a-proposal.md).

**Tests.** `TestKnownBugALockedSliceIsIssuedOnOldChecks`, which is expected to fail.

**Cost.** None, since no cure was kept.
