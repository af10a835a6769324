# A status could be `pending`, short or `expired` after another operator knew better

**Found by** a review, by reading.

**Cause.** The gate waited until a slice was stored, and not for its signatures. A short entry and `expired` did not pass it at all.

**Fix.** It waits for the signatures, and those two pass it. ACME reads only the index after it, and so waits no longer than before.
A submission's answer passes it if it says that a short entry's last chance is over. Any other inclusion is a signed acknowledgement, and does not wait.

**Tests.** `TestTheGateWaitsForTheSignaturesOfAStoredSlice`, `TestAnOperatorThatIsCutOffGivesOnlyStatusesThatProveThemselves`, `TestADoorThatIsBehindSendsNoOwnerOfAShortEntryAway`.

**Cost.** A round of pulses for such a status, and `tryLater` with no quorum. A late signature can still be on its way, so `missing_signers` can be a moment old.
