# A revoked entry left its request waiting for the close

**Fixed.** `sim --outage --amend --revoke` failed on seed 53011371: a native request stayed open at its door, though its one short entry had been revoked for minutes.

Two operators had answered the door's parcel with `alreadyRevoked`. Three are needed to reject a request. But without those two, and a liar that would not sign, no quorum was left, so the door did not pack the request again.
A door reads its own index only to pack, or after a close, so it did not see the revocation either. A status call reads the log, and names the revocation.

**The fix.** An operator that finds the entry revoked is still worth another parcel, as one that finds the key listed already was (`hopefuls` in `slicer/ticket.go`).
The look-up before that parcel shows the revocation, and the door rejects the request. A liar gains nothing by this answer that "not yet" does not give it.
`TestTwoThatFindAnEntryRevokedDoNotLeaveItsRequestWaiting` has the case.
