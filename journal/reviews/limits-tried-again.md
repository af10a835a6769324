# The documented limits, looked at again

A model went through each for a small, safe cure. Two had one: [a held order's single examination](../bugs/upgrades/one-look-gave-an-order-up.md) and [an old mirror behind a cache](../bugs/log/an-old-mirror-behind-a-cache.md).

## A cure is left to try

The first eight have since been tried: see the bugs of [revocation](../bugs/README.md#revocation) and [upgrades](../bugs/README.md#upgrades). This table is as the review left it.

None of these was built. [Known issues](../../docs/reference/known-issues.md) names their tests.

| Limit | Why the small change fails | Left to try |
|---|---|---|
| A decision that is dated back counts retired keys | Refusing every request from before an amendment also refuses an honest decision that is under way | Have endorsers verify the approvals under their parcel's policy too, except for held requests. The command must then resend with five that are in force |
| A decision of over 32,768 entries misses repeats until the sweep | Door and endorsers must name the same repeats, so with another bound a mix of releases grants no large decision. Many repeats would also pass the size of a list | Have the command add the repeats as it submits, or change the bound between releases that refuse each other |
| An entry gained after a decision's draft can outlast it by a batch | The sweep is a request of its own, and a close can come first | The same. A scattered list's look-ups can also leave the door's packing |
| A rebuilt operator endorses no revocation of an older entry while it copies | A yes without the records can leave a repeated entry valid. If nobody has the batch, the link is lost | Let it endorse the operators' decisions, which are swept. Have `amend retired` wait for the copy. Time a large copy |
| A listed RSA key with an unusual exponent leaves its usual form free | `apply` makes the list, so a mix of releases would compute two heads | List the usual form there, as the negated point is, at the next change of `apply`. A decision that is given the whole key lists both already |
| An emptied operator with an old policy file believes three of its members about slice 0 | Operators that learnt it from their logs have no pledges to show. Wanting five words would stop a rebuild with two down | Take words only after a quorum has shown that the log, with its amendments, is current. With three of the file's keys stolen, that only raises the bar |
| One address spends the saved room for keys | A provider in a breach is one address too, so a cap binds both alike. The room is as large as a list allows | Share the savings by each account's part of the live certificates |
| Two liars slow an adoption, and their lists take memory | A budget on a peer's total time also drops a distant honest peer, whose yeses a receipt may need. A list cannot go while a silent member may confirm it | Store each request when it first comes, and ask each holder for verdicts on its own. Keep the lists on disk |
| One door rejects what another issues | At one door, two liars' noes and an honest one look like three honest ones. Wanting five noes was built: a request whose CAA three operators found to forbid it then got no answer, and ten tests of rejections failed | Agree on rejections, or have five renounce, as for held requests. Either costs disk for each junk request |

## No fix is possible

| Limit | Argument |
|---|---|
| A lying ACME door confirms a revocation and drops it | RFC 8555's answer is an empty 200, and the client speaks to nobody else. No honest party sees the call, so no change to one can matter |
| A lying door hands out a bad certificate, or has an account closed | Likewise for the first. In the second, honest operators see the same signed bytes as from an owner who means it |
| A lapsed request of a flooded list that `0c3b93c` archived is `expired` | Every disk is the same whether or not it was made, so `rejected` would be wrong for the other case. `TestAListWithoutMarksDeniesNoLapsedRequest` shows that it cannot tell |
| An early copy of a key file signs for a second log | It has the same bytes as a key that was never used |
| A hash in `blocked_keys` bars one exponent | The hash does not give the modulus |
| Sources that all hide signatures have the Chromium profile mark good sites | The profile sees the same as for an entry that lacks its quorum |

## Tried since

| Limit | Attempt or argument |
|---|---|
| The Chromium profile marks good sites | Built: trust a batch that five have signed. The profile then accepts entries that lack their quorum, which breaks the first promise, and `TestRevokesWhatLacksSigningValidators` fails. A view with signatures hidden is, byte for byte, the view from before they were made |
| An empty CAA answer with no SOA record is refused | Built: take it as a denial. A denial by another zone then permits issuance too, and `TestCAALookupFailureForbids` fails in three cases. One of those has the very same bytes, so no narrower rule keeps that promise |
| A byte order mark is refused | Built: trim it. The site passes, and no other test of `http-01` fails. It was not kept, since RFC 8555 section 8.3 has the body match, less white space at the end. The refusal is the right answer |
| A redirect to an RSA-PSS key is refused | Not built. Go's TLS client cannot use such a key, so it would take a fork of `crypto/tls`. The reason given is true |
| An order outlives its account | Not built. A finalize gets 200 only once a signed slice has its entry, so such an order was issued before the deactivation. For one that is only sealed, take a slice that three have locked before an outage. It may be decided, so it must be finished, though five can confirm a deactivation first. To refuse it forks or stops the log |
| A key change stops a finalize that has not left | Not built. Peers get the same bytes from a lying door with a thief of the former key |
| A listed RSA key leaves its usual form free | Built: `apply` lists `rules.Twin` in the place of the negated point, which is one line. Its test then passes. It was not kept: the window signs the list, so `3e43c57d` would compute another head from the same slice |
| One address spends the room for keys | Not built: a share by each account's part of the live certificates. A provider with 20,000 of 84 million would get two of the 7,700 saved keys, which is what the attack leaves it. `lantern request` also makes an account for each site |
| A hash in `blocked_keys` bars one exponent | Built, and kept: [the customary exponents are tried](../bugs/validation/a-key-hash-missed-customary-exponents.md) |

## Four proofs

**One address spends the room for keys.** A list has a largest size, which relying parties enforce, and a listed key is kept for ever. So a door has some room R in a batch.
Names and addresses are cheap, so an attacker can make k parties, each with the accounts, certificates and calls of a provider in a breach. A door that sees those k and one true provider sees k + 1 alike, in any order.
Their shares total R at most, so one gets no more than R / (k + 1), and the attacker can arrange that this is the provider. Any rule only sets the price of a party, and what it keeps back from one party alone it keeps back from a true breach.
[The cap that was built](../bugs/revocation/one-address-spends-the-room-for-keys.md) shows both. A provider can still revoke its certificates, which have other room.

**An endorsed order outlives its account.** A confirmed deactivation is on five disks, so three honest operators refuse whatever the account signs afterwards, and that gets four yeses at most.
An order with five was therefore finalized before the deactivation was confirmed, and every answer is as if it had been issued at once. A thief gains nothing that a faster slice would not have given.
To drop it always, operators would have to refuse a slice that three have locked. They cannot tell that from one which is decided and signed elsewhere, so it would fork or stop the log.
Short of a lock, the yeses lapse within minutes: `TestYesesOutlastAnAccountByMinutesAtMost`. The test that stood for this limit had an order that was already in the log, and so did not show it.

Two ways to narrow it were not built. A deactivation could wait for such orders, which delays its answer and stops no certificate.
Voters could refuse a seal with such an order, and then any account could cost the 255 beside it a round, or their seal.

**An early copy of a key file signs for a second log.** Take a key that was never used, and is given a policy that names it: it must sign, or no log begins.
An early copy has the same bytes, and gets the same policy and messages. Nothing in those names the first log, so there is nobody to ask, and it does the same.

**A hash bars one exponent.** Given a modulus, only a guess of the exponent can be tested against SHA-256, and about 2^30 are allowed. So a fixed few can be tried, and no more.

[The threat model's table](../../docs/design/threat-model.md#limits-that-have-no-cure) names the tests.
