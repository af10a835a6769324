# A revocation's status is forgotten

Open. `TestKnownBugARevocationsStatusIsForgotten` shows it.

**Found by** a review of the upgrade. A few batches after its lifetime, `revoked` becomes the problem `expired`. The revocation stands, in its batch's list.

**Cause.** A grant is kept in `recent/`, and no list has request IDs.

**Options, reasoned about and not built.** Keeping grants in `requests/` puts a key in memory for each revocation of 14 days. An operator that was rebuilt would still lack them,
since its peers' pages have only entries. Sending them needs a new message.
