# Three sources could hide a stolen key's certificate

**What happened.** A search of the open batch took the newest slice of the first three sources that answered. Two liars and one that lags then hid an entry.
`lantern stolen` and `revoke --compromised` took that for "this key has no certificate", and left it unrevoked. A mirror can afford three, since it asks again in seconds.

**Fix.** A search hears a quorum. `TestTwoLiarsAndTwoThatLagHideNoKeysCertificate` failed before.

It was found by reading for the one failure of `TestAStolenSiteHasAKeyWithNoRecordOfItsRequestRevoked`. That run's output was not kept, so this is not known to be its cause.
