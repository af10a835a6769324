# A change of contacts that had failed undid a newer one

**Found by** a review, and then shown by a test: a door was cut off as it stored new contacts, the owner set others at a second door, and the first door's came back with it.

**Cause.** A change took the revision after the one that it read from a quorum. A failed one can lie outside that quorum with the same revision, and one higher for each retry. A tie goes by the contacts' bytes.
A call whose client had gone also still made its proposal.

**Fix.** A change first has a quorum keep what it read, and then writes two revisions, each confirmed before the next. So whatever failed earlier is at most one beyond what is read. A call that has ended proposes nothing.

| Option | Judgement |
|---|---|
| The time as the revision | Operators refuse a step of over 2^20, and a wrong clock would freeze the contacts |
| Store only once a peer has answered, as for a deactivation | The door and that peer can both be outside the next quorum |
| A larger step | The failed call took the same |

**Tests.** `TestUpdatesThatFailedDoNotUndoNewerContacts`, `TestCallThatHasEndedProposesNothing`.

**Cost.** Two more round trips for a change of contacts, which counts twice against its source's bytes. No format changes. A door of an earlier release still writes one revision.
