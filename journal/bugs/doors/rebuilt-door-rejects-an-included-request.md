# A rebuilt door called an included request rejected

**Found by** [the check of the promises](../../reviews/promises-checked-after-the-switch.md), once, at c857155d. An owner listed its key, and sent the certificate's request again to a door that had started on an empty disk two seconds before.

**Cause.** The door took "my log cannot tell yet" for "not in the log". It asked its peers, three refused the listed key, and it answered the submission with `rejected`. A status call would have said `tryLater`.

**Fix.** A submission gets that `tryLater` too, in place of a rejection.

**Test.** `TestADoorThatIsFetchingTheLogCallsNothingRejected`.

**Cost.** None once the log is whole.

**What is left.** A door whose core is behind, and does not know it, can still reject what the log has. A client believes a rejection only from three doors.
