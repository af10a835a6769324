# A compromised key whose list had expired was asked for without end

**Found by** an independent test of the owner's tools. After two weeks off, every `renew` was refused with `badPublicKey`.

**Cause.** The client knew only the live lists, and operators refuse a key for ever.

**Fix.** When more operators than may be lying refuse the key as compromised, the order gets a new one in the same run (`Order.Rekey`).

**Test.** `TestTheKeyChanges`.

**Cost.** The client matches the refusal's words, since its type is also that of a weak key or a listed account.
