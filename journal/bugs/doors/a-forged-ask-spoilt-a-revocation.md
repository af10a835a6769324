# One lying operator could have any ACME revocation refused

**Found by** checking the comment "no verdict depends on the proof" against the judge.

**Cause.** One check answers every door that asks for an ID, and the ID leaves out the proof. But the judge reads an ACME revocation's certificate and cited orders from its proof.
Such a request has no salt, so a liar can work its ID out from the log, and keep asking with a junk proof. An honest door's question joined that check, and got its final no.
It could gain no yes so, since the endorser verifies the parcel's proof.

**Fix.** A question about an ACME revocation is dropped unless its proof is good. That costs one signature, on the asker's own stream. The rest of the packet stands.

**Test.** `TestALiarThatAsksFirstCannotSpoilAnACMERevocation`. Planted as `forged-ask-spoils-a-revocation`.
