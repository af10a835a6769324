# An ACME revocation got 200 and was never carried out

**Found by** independent tests of the log and of the clients' record. Five operators passed the authorizations, one of them then lost its disk or hung, and 5 of 5 revoked certificates still verified.

**Cause.** The door answered at the receipt. Any five operators give that, and only those that passed the authorizations can say yes. An ACME client cannot ask later.

**Fix.** Every revocation through ACME is answered with 200 only once five yeses are known, before its last batch closes. Three final noes give 403 with their reasons, and anything else 503.

**Tests.** `TestRevocationSucceedsOnlyWithFiveYeses`.

**Cost.** A revocation takes one more round of verdicts. An owner whose fifth passer has lost its disk must get new authorizations.

**Not taken.** Carrying the passes' MACs, as a finalize does. It would not cure the passer that hangs.
