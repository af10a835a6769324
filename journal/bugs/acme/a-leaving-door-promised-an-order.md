# A door that was leaving promised an order

`ci/replace-operator` lost a good order that was finalized half a second before its door's last batch closed. It was sealed, got no slice, and after 25 s was answered `processing`.
Only its own door may pack an order, and that had left, so it became `invalid`.

A seal is a promise only while its door can pack again. A finalize at a door that is leaving now wakes at each slice, and gets 503 as soon as the seat is gone, unless the log has its entry.
`TestDoorThatLeavesDuringAFinalizePromisesNothing` shows it.
