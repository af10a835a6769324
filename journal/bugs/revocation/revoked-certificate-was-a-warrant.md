# A revoked certificate still let its account revoke the true owner's

**Found by** a model-run test of clients and connectors. Five operators revoked a wrongful certificate, and listed its key and its account's. That account then revoked the owner's older certificate through ACME.

**Cause.** `checkWarrant` asked only whether the warrant had a live entry. Valid authorizations did not look at the lists either.

**Fix.** A warrant ends if an entry of it is revoked, or its key is listed. Warrants and authorizations end if any account key is listed, from the one that earned them to the signer.

**Tests.** `TestAWarrantEndsWithItsCertificateOrItsAccountsKey`, `TestAListedKeysAuthorizationsPassToNoSuccessor`.

**Cost.** An owner who revokes a new certificate can no longer use it to revoke an older one.
