# A resolver that came back without DNSSEC was believed until the next probe

**Found by** an independent test of validation. unbound was stopped for 8 s and started without its trust anchor, under requests whose CAA records were forged: about 190 yeses and 16 to 19 certificates.

**Cause.** Trust was a flag that changed only when the probe of each second was answered, so it lasted through the outage.

**Fix.** The flag is gone. An answer without the AD bit waits for a query about the canary zone that is sent after it, and is used only if that has the bit. All waiting answers share one query.

**Test.** `TestAnAnswerWaitsForProofOfDNSSEC`.

**Cost.** Up to 200 cached queries a second, and about 5 ms for each round of a name's lookups in an unsigned zone. While the canary zone cannot be resolved, such names get no verdict.

**Not taken.** Withdrawing trust when a probe is lost leaves a quick restart unseen. A canary query with each name would add a quarter to the resolver's queries.
