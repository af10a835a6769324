# An account's former key could revoke for two more batches

**Found by** a review of the documents' promises. A thief could take a site down for up to two hours after its owner had changed the stolen key, and again at a rebuilt operator.

**Cause.** That was allowed on purpose. A revocation's receipt came before its verdicts, so an owner who then changed the key could have it rejected.

**Fix.** [A receipt follows five yeses](../../superseded/receipts-after-verdicts.md), so the allowance is deleted. A yes that is only being renewed after an outage stands.

**Test.** `TestWhoMayRevoke`. The test that was expected to fail set the date that is gone, and went with it.

**Cost.** A door on an earlier release still gives its receipt before the verdicts. An owner who changes its key in the moment between the two can have that revocation rejected.
