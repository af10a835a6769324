# Bugs

Each bug has a file: how it showed, its cause, the fix, its test and what the fix cost. A file names the tests of its day, and some have since been renamed or have gone with their code.
The first list has the files that leave something open. The rest are fixed, have gone with their code, or end in a limit that the file states.
For today's product, read the [known issues](../../docs/reference/known-issues.md) and the [limits that have no cure](../../docs/design/threat-model.md#limits-that-have-no-cure).

## Open, wholly or in part

- [A hung operator fails the clients that the consortium's name leads to it](acme/a-hung-door-at-the-consortiums-name.md)
- [A restored door called a failed order `pending`](acme/a-restored-door-called-a-failed-order-pending.md)
- [A slow door ended stock clients that could have waited](acme/a-slow-door-ends-stock-clients.md)
- [A door that sealed slowly let too many orders become ready](acme/a-slow-door-readied-too-many.md)
- [Closing the name's port reset clients, who then tried no other address](doors/closing-the-names-port-reset-clients.md)
- [Apache with mod_md exited when it took up its first certificate](acme/apache-exits-at-its-first-certificate.md)
- [Through ACME, an owner whose CAA forbids this CA could not revoke by control of the names](acme/caa-blocks-acme-revocation.md)
- [A door that was behind asked more](acme/door-that-is-behind-asks-more.md)
- [One damaged block lost all of a door's unfinalized orders](acme/one-damaged-block-lost-all-orders.md)
- [An issued order was 404 at its door, after disks were rebuilt in turn](acme/order-gone-after-rebuilds.md)
- [With two operators out, a few orders stay `processing`](acme/processing-with-two-out.md)
- [A name was valid while a healthy operator was still visiting its site](acme/valid-with-too-few-passers.md)
- [Four delays that tests had been moved off](acme/waits-that-tests-were-moved-off.md)
- [A door that had had its part of the batch took ACME orders that it could not finish](doors/a-spent-door-took-orders.md)
- [An orderly stop cuts a call that is on its way](doors/stop-cuts-a-call-on-its-way.md)
- [`TestRenewMany` fails on a slow machine](owners/many-renewals-on-a-slow-disk.md)
- [A close ended orders that five had endorsed](protocol/a-close-ended-sealed-orders.md)
- [A slice that was locked before an outage is issued on old CAA checks](protocol/locked-slice-has-old-caa-checks.md)
- [A restart in a handover waits for the newcomer](protocol/restart-in-a-handover-waits.md)
- [Go's TLS client cannot parse a certificate of draft 9 (open)](relying-parties/go-cannot-parse-draft-9.md)
- [One address can spend a door's saved room for compromised keys (open)](revocation/one-address-spends-the-room-for-keys.md)
- [A lost or damaged table lost its orders, and stopped the door's writes](storage/a-lost-table-lost-its-orders.md)
- [A tenth of a core varied from run to run](testing/a-tenth-of-a-core-varied.md)
- [Three kinds of gate were still eased](testing/gates-that-were-still-eased.md)
- [Any number of requests could expire after their turn](testing/lapses-had-no-bound.md)
- [Two scenarios fail when their cores are full](testing/scenarios-on-busy-cores.md)
- [A leaver that upgraded 15 s late lost receipts](upgrades/a-late-leaver-lost-receipts.md)
- [A door that upgraded early gave an acknowledged order's poll 503](upgrades/an-early-door-refused-polls.md)
- [Any entry renewed the first batch's wait for held requests](upgrades/any-entry-renewed-the-first-batchs-wait.md)
- [Slow slices after an upgrade lost receipts](upgrades/slow-slices-lost-receipts.md)
- [The upgrade drill once stood still](upgrades/upgrade-drill-stood-still.md)
- [A flood kept a slow resolver full, and nothing was issued](validation/a-flood-kept-a-slow-resolver-full.md)
- [An operator's own block on DNS over TCP was blamed on sites](validation/blocked-dns-over-tcp.md)
- [Glances went on visiting a host that had asked for a pause](validation/glances-ignore-a-paced-host.md)
- [A slow site waited for silent ones](validation/slow-site-waits-for-silent-ones.md)
- [The small overload scenario is not green](testing/the-small-overload-is-not-green.md)

## ACME

- [A restored door took spent nonces again](acme/a-backup-took-spent-nonces.md)
- [A burst waited at finalize](acme/a-burst-waited-at-finalize.md)
- [During an upgrade, key changes held up every other account at their door](acme/a-claim-holds-up-other-accounts.md)
- [A deactivated account's short entry said only that it was waiting](acme/a-closed-accounts-short-entry-only-waited.md)
- [A damaged window gave a valid order's download 500](acme/a-damaged-window-gave-a-download-500.md)
- [A door that had left held new owners](acme/a-door-that-had-left-held-new-owners.md)
- [Beside two liars, two key changes at once still closed the account](acme/a-doors-own-promise-did-not-wait.md)
- [A download at a door that was catching up got 503](acme/a-download-at-another-door-was-not-repeated.md)
- [A held poll outlived its order](acme/a-held-poll-outlived-its-order.md)
- [A door whose clock had jumped spoilt nonces for all doors](acme/a-jumped-clock-spoilt-nonces.md)
- [A late denial ended the next search for an order](acme/a-late-denial-ended-the-next-search.md)
- [A door that was leaving promised an order](acme/a-leaving-door-promised-an-order.md)
- [A liar stopped the others repeating a deactivation](acme/a-liar-crowded-out-reminders.md)
- [An operator asked only once for a pass that a liar had stripped](acme/a-recalled-pass-is-asked-for-once.md)
- [An operator's refusal blames the CSR](acme/a-refusal-blames-the-csr.md)
- [A refused account could finalize with a new key](acme/a-refused-account-finalized-with-a-new-key.md)
- [A restored door gave a finalized order a second stamp](acme/a-restored-door-gave-a-second-stamp.md)
- [An order that finalize had called `processing` was lost in an outage, or with its door's disk](acme/a-seal-acknowledged-an-order.md)
- [A key change that had waited for promises closed its account](acme/a-waiting-key-change-closes-the-account.md)
- [A door with a backlog of accounts confirmed none](acme/account-backlog-confirms-nothing.md)
- [A valid authorization could not revoke, if the door's own check had failed](acme/acme-own-check-blocks-revocation.md)
- [An ACME revocation got 200 and was never carried out](acme/acme-revocation-dropped.md)
- [Calls that got 503 in an outage spent an address's limits](acme/an-outage-spent-the-limits.md)
- [A door's backup revived a deactivated authorization, and its order was issued](acme/backup-revived-a-deactivated-authorization.md)
- [CI left out long orders, and orders at their last call](acme/ci-left-out-the-hard-orders.md)
- [Confirmed contacts were lost, if the account had ever changed its key](acme/contacts-lost-after-key-change.md)
- [Damage to `acme/customers` went unnoticed](acme/damaged-customers-went-unnoticed.md)
- [One damaged order barred the way back](acme/damaged-order-bars-a-downgrade.md)
- [With two down, one flipped bit got an acknowledged order rejected](acme/damaged-order-gets-no-verdict.md)
- [A damaged order record was never fetched again, and `doctor` found nothing](acme/damaged-order-never-mended.md)
- [An order with a receipt is issued after its account is deactivated (a limit)](acme/deactivated-accounts-order-is-issued.md)
- [After a long outage, a deactivation stops an order that has its receipt](acme/deactivation-stops-an-order-after-an-outage.md)
- [A deaf door made an order `invalid` whose certificate verified in time](acme/deaf-door-calls-order-invalid.md)
- [A door that lost its disk in a finalize got the order back without its passes](acme/door-regained-an-order-without-its-passes.md)
- [A door that was catching up refused its owners](acme/door-that-catches-up-refuses-orders.md)
- [An evicted operator held a finalize until its owner gave up](acme/evicted-door-holds-a-finalize.md)
- [Failed finalizes of one order spent a domain's whole limit of certificates](acme/failed-calls-spent-the-limits.md)
- [A key change that had failed closed the account after another](acme/failed-key-change-closed-the-account.md)
- [A read that failed for want of memory destroyed a sound `accounts.db`](acme/failed-read-counts-as-damage.md)
- [A change of contacts that had failed undid a newer one](acme/failed-update-undoes-contacts.md)
- [A P-256 account key was refused because it "must be P-256"](acme/false-reason-for-a-key.md)
- [A door with a fast clock kept contacts that it had failed to store](acme/fast-clock-kept-failed-contacts.md)
- [A finalize at an order's expiry got a 500 that blamed the operators](acme/finalize-at-the-expiry-got-500.md)
- [Just after a cut, finalize bound an order to a key that had been listed](acme/finalize-screened-by-old-lists.md)
- [Two first registrations of one key never agreed on its contacts](acme/first-contacts-never-agree.md)
- [With the consortium's URL, dehydrated could not change or close its account](acme/foreign-nonce-at-an-accounts-url.md)
- [At a door that was cut off, a replaced key read orders and ruined a ready one](acme/former-key-at-a-cut-off-door.md)
- [A door that had missed an old ending obeyed the former key](acme/former-key-before-the-import.md)
- [A former key still read its orders, under a made-up `kid`](acme/former-key-reads-orders.md)
- [Former operators ended a restored door's recovery](acme/former-operators-ended-a-doors-recovery.md)
- [A door whose disk was full named itself in the consortium's directory](acme/full-door-named-itself.md)
- [Going back to `e9294e5` lost finalized orders](acme/going-back-loses-orders.md)
- [A dead door's acknowledged orders got no certificate](acme/heirs-dropped-their-duty.md)
- [A held poll called an acknowledged order `ready`](acme/held-poll-said-ready.md)
- [A door whose disk hung did not answer a new order](acme/hung-disk-gives-no-answer.md)
- [A revocation that a hung worker had sat on got 503 at the next](acme/hung-worker-fails-revocations.md)
- [An order that was called `invalid` was issued](acme/invalid-order-is-issued.md)
- [A key change failed a challenge that had been answered and still waited](acme/key-change-failed-an-answered-challenge.md)
- [A key change got orders rejected whose finalize was accepted](acme/key-change-kills-orders.md)
- [A key change gets an order rejected that waits for its fifth yes (narrowed, and a limit)](acme/key-change-rejects-a-stuck-order.md)
- [After a long outage, a native request was rejected because its account had changed its key](acme/key-change-stops-a-native-renewal.md)
- [A key change stranded an acknowledged order while two operators were down](acme/key-change-stranded-an-entered-order.md)
- [A kill and a second key change closed an account for good](acme/kill-and-retry-closes-account.md)
- [ACME could not revoke a large standalone certificate](acme/large-certificate-not-revocable.md)
- [An operator that judged an order late called it `processing` for a period](acme/late-judge-says-processing.md)
- [An order that three operators refused at finalize got "try again later"](acme/late-refusal-told-as-an-outage.md)
- [Orders' later names filled a door's challenges in flight](acme/later-names-fill-a-door.md)
- [A liar could strip the pass that an operator with a lost disk needs](acme/liar-strips-passes.md)
- [Long orders miss the close while one operator is down and one is slow](acme/long-orders-miss-the-close.md)
- [A lost answer to new-order stopped mod_md's renewal for hours](acme/lost-new-order-blocked-a-renewal.md)
- [The loss of a worker's machine ends the clients that wait through it](acme/lost-worker-machine-ends-waiting-clients.md)
- [A lying door can close a stock client's account](acme/lying-door-closes-accounts.md)
- [A lying door hands a stock client a certificate that does not verify (a limit)](acme/lying-door-hands-out-bad-certificate.md)
- [An operator that missed a key change said a final no to the new key](acme/missed-key-change-rejects-orders.md)
- [An operator that came back was not asked for the names that it had missed](acme/missed-names-were-never-made-up.md)
- [Moving an operator lost the last hour's ACME orders at its door](acme/move-strands-acme-orders.md)
- [newAccount told a deactivated account or a former key that it was valid](acme/new-account-reads-a-stale-copy.md)
- [With no quorum, `newAccount` took 40 s to answer](acme/new-account-takes-40-s.md)
- [A customer's new key left bound the accounts that a leaked key had bound](acme/new-key-leaves-accounts-bound.md)
- [Newcomers were not asked for an order that passed before they came](acme/newcomers-were-not-asked.md)
- [In a handover, accounts could not change while certificates were issued](acme/no-account-changes-in-a-handover.md)
- [One operator down stopped ACME in a handover](acme/no-acme-in-a-handover.md)
- [The consortium's URL gave 503 at an operator with a new disk and no peers](acme/no-directory-before-the-start.md)
- [An older order hid the certificate that let an account revoke](acme/older-order-hides-newer-certificate.md)
- [One flipped bit in `accounts.db` crashed the whole operator](acme/one-bit-crashes-the-operator.md)
- [One flipped bit hid accounts, and passed the scrub and `doctor`](acme/one-bit-hides-accounts.md)
- [Other operators called an order `invalid` a whole batch early](acme/order-invalid-a-batch-early.md)
- [An order in the log was `invalid`, at some operators only](acme/order-invalid-though-in-the-log.md)
- [An order of many long names passed every challenge, and could not be finalized](acme/order-too-long-to-finalize.md)
- [An orderly restart ended the ACME calls under way](acme/orderly-restart-ends-orders.md)
- [A valid authorization could not revoke once its account had made 200 more orders](acme/orders-hide-an-authorization.md)
- [An endorser tested RSA keys one by one](acme/orders-keys-were-tested-one-by-one.md)
- [An operator that could not store ACME orders was healthy, and one flipped bit kept it so](acme/orders-never-reopen.md)
- [Four faults that held orders up](acme/orders-that-faults-held-up.md)
- [With `instant = false`, an outage across two closes left an order short](acme/outage-across-two-closes.md)
- [An outage deleted acknowledged ACME orders as their certificates were issued](acme/outage-clears-acme-orders.md)
- [An overloaded door said that it could not write to its disk](acme/overload-was-blamed-on-the-disk.md)
- [An override for a domain in Unicode was taken, and did nothing](acme/override-in-unicode-does-nothing.md)
- [A domain under a new suffix could have no override](acme/override-under-a-new-suffix.md)
- [A lying door wrote 30 kB to its peers' disks for each refused order](acme/padded-passes-filled-the-disk.md)
- [A door that was paused failed its challenges before it read the passes](acme/paused-door-fails-challenges.md)
- [With a full disk, a poll of another door's order got no answer](acme/poll-hangs-on-a-full-disk.md)
- [A limit that was raised stayed wholly spent](acme/raised-limit-stays-spent.md)
- [A door that was fetching the log gave accounts listed keys](acme/rebuilt-door-took-a-listed-key.md)
- [An ACME order got its receipt and was then rejected, when one of five passers died](acme/receipt-with-too-few-yeses.md)
- [Three operators' refusal was blamed on the site](acme/refusal-blamed-on-the-site.md)
- [Refused orders used up the account's limit](acme/refused-orders-use-up-the-limit.md)
- [A door on an empty disk told every client to renew at once](acme/renewal-window-from-an-old-log.md)
- [An order's `replaces` was missing at other front doors](acme/replaces-missing-at-another-door.md)
- [Orders that were made at once all replaced the same certificate](acme/replaces-twice.md)
- [After a restart, a door brought all its certbots back in the same second](acme/restart-forgets-the-crowd.md)
- [An orderly restart gave 503 to much of the crowd that the door had held](acme/restart-refused-held-polls.md)
- [A door that was restored or killed called issued orders `invalid`](acme/restored-door-calls-order-invalid.md)
- [Restores in turn lost an authorization's deactivation](acme/restores-in-turn-lost-a-deactivation.md)
- [Retired keys still counted towards closing an account](acme/retired-keys-kept-their-stances.md)
- [A restarted door told a revoked certificate to renew in a week](acme/revoked-certificate-told-to-wait.md)
- [An order whose key was listed stayed `processing`, and then turned `valid`](acme/revoked-order-turned-valid.md)
- [After a lost disk, one address could fetch only 1,000 of its orders](acme/search-limit-hides-orders.md)
- [With `acme.url` set, a door refused its other URLs](acme/setting-hid-the-doors-other-urls.md)
- [A door's 28 s without a quorum ended stock clients at newOrder](acme/short-cut-ends-stock-clients.md)
- [With `instant = false`, an order finalized just before a close was lost if one validator stopped](acme/short-entry-in-the-last-batch.md)
- [Waiting for a sixth pass let an order expire](acme/sixth-pass-uses-up-an-order.md)
- [A revoked order stayed `processing` with all seven healthy](acme/split-votes-left-an-order-processing.md)
- [For up to a minute after a short cut, a door obeyed ended keys](acme/stale-door-obeys-ended-keys.md)
- [A door that was behind told a revoked certificate's client to come back in six hours](acme/stale-door-says-six-hours.md)
- [Orders that cannot be sealed hold up a door's good owners](acme/stuck-orders-stall-a-door.md)
- [A live backup of `accounts.db` passed the scrub, and revived deactivated accounts](acme/torn-backup-revives-accounts.md)
- [Two accounts could change to the same key](acme/two-accounts-one-key.md)
- [Two key changes that had both failed closed the account](acme/two-failed-key-changes-closed-the-account.md)
- [Two key changes at once both got 200, and closed the account](acme/two-key-changes-at-once.md)
- [A restart beside two liars got acknowledged orders rejected](acme/two-liars-and-a-restart.md)
- [Two liars chose the advice for a failed challenge](acme/two-liars-chose-the-advice.md)
- [An order was `invalid` at one operator, and then `valid`](acme/two-stamps-two-ends.md)
- [Orders that could not be sealed stopped their door's line](acme/unsealed-orders-kept-the-lines-room.md)
- [One operator could rewrite contacts, and unchanged ones spent a limit](acme/unsigned-and-unchanged-contacts.md)
- [A valid order was `processing` again, with a `Retry-After` of up to an hour](acme/valid-order-goes-back.md)
- [A finalize whose seal was voided waited, and was called endorsed](acme/voided-seal-was-called-endorsed.md)
- [Orders waited for a spare passer that could not come, and not for one that could](acme/waiting-for-a-spare-that-cannot-come.md)
- [A lying door holds back contacts](acme/a-door-holds-back-contacts.md)
- [A rebuilt door took `invalid` back](acme/a-rebuilt-door-took-invalid-back.md)
- [A rebuilt peer's word still counted](acme/a-rebuilt-peers-word-still-counted.md)
- [A registration met a key change](acme/a-registration-met-a-key-change.md)
- [A second replacement is taken at another door](acme/a-second-replacement-at-another-door.md)
- [mod_md never renewed once its door had forgotten its order](acme/mod-md-kept-a-forgotten-order.md)
- [One operator planted contacts](acme/one-operator-planted-contacts.md)
- [The native API took a certificate back](acme/the-native-api-took-a-certificate-back.md)
- [With the consortium's URL, Traefik does not renew once its first operator is lost](acme/traefik-stays-with-a-lost-operator.md)
- [dehydrated was lost behind a worker, at a door that was catching up](acme/dehydrated-was-lost-behind-a-worker.md)
- [A challenge that met its order's expiry said that too few operators could check](acme/an-expired-order-blamed-absent-operators.md)

## Front doors

- [One address could keep the listener full by seeming busy](doors/a-client-seems-busy.md)
- [A client let its first call be held for 20 s](doors/a-first-call-was-held-too-long.md)
- [One lying operator could have any ACME revocation refused](doors/a-forged-ask-spoilt-a-revocation.md)
- [A nearly full door took new certificates](doors/a-nearly-full-door-took-certificates.md)
- [A rejection in a handover showed five yeses](doors/a-rejection-with-five-yeses.md)
- [A lying door could write evidence past its ration](doors/a-repacked-order-wrote-for-free.md)
- [Absent owners held up new orders](doors/absent-owners-held-up-new-orders.md)
- [After its clock had been ahead, a door never renewed its allowances](doors/allowance-stays-in-the-future.md)
- [An address's part grew with the capacity](doors/an-addresss-part-grew-with-the-capacity.md)
- [A restarted door said `included`, without the certificate that it had given](doors/certificate-taken-back-after-a-restart.md)
- [With two down, an operator took a certificate back while a peer caught up](doors/certificate-taken-back-beside-a-backup.md)
- [A door that was cut off kept saying `checking`](doors/cut-off-door-says-checking.md)
- [Behind a proxy that writes ports in X-Forwarded-For, all clients were one source](doors/forwarded-address-with-a-port.md)
- [A full listener cut off clients that were not silent](doors/full-listener-cuts-prompt-clients.md)
- [A door whose disk hung said `pending` of an issued request](doors/hung-door-said-pending.md)
- [An included request was called too old](doors/included-request-called-too-old.md)
- [An included request that was sent again was refused for good](doors/included-request-is-refused.md)
- [A full door closed connections that it had told clients to keep](doors/kept-connections-are-cut.md)
- [A door that was behind called an included request rejected](doors/lagging-door-rejects-an-included-request.md)
- [On a lossy path, late answers outlasted certbot's patience](doors/late-answers-on-a-lossy-path.md)
- [Two liars that claimed room had the doors swamp two slow operators, and almost nothing was issued](doors/liars-room-swamps-the-fifth-validator.md)
- [Submitting copies of a decision dropped an approval by new keys](doors/merge-drops-approvals.md)
- [Native calls that waited for verdicts took the room of ACME's polls](doors/native-calls-crowd-out-polls.md)
- [Newcomers wait behind providers](doors/newcomers-wait-behind-providers.md)
- [With a seat empty, a request that every operator refused was never rejected](doors/no-rejection-with-a-seat-empty.md)
- [Noes to a request that the log has were counted as a rejection](doors/noes-to-a-request-that-the-log-has.md)
- [A notice that ended between two batches missed later entries](doors/notice-ends-in-padding.md)
- [A door said `pending` of a request that it had called included](doors/pending-after-included-at-a-submission.md)
- [A door that was cut off said `pending` of a request that had its certificate](doors/pending-at-a-cut-off-door.md)
- [A door that had just fallen behind called an issued request pending](doors/pending-at-a-door-that-had-just-fallen-behind.md)
- [A rebuilt door called an included request rejected](doors/rebuilt-door-rejects-an-included-request.md)
- [`LanternRefusing` stayed at 0% while a door refused 93% of its requests](doors/refusing-alert-is-blind.md)
- [`LanternRefusing` missed ACME orders over their allowance](doors/refusing-alert-missed-acme.md)
- [A status could be `pending`, short or `expired` after another operator knew better](doors/stale-statuses-passed-the-gate.md)
- [One address's status calls held up every ACME finalize](doors/status-calls-hold-up-acme.md)
- [An orderly restart cut a TLS handshake that paused for 750 ms](doors/stop-cuts-a-distant-handshake.md)
- [The wait for a seventh pass outlasted the request](doors/the-grace-outlasted-a-request.md)
- [An overdue order was passed over, and a refund left credit](doors/two-slips-in-the-line-and-the-allowance.md)
- [Unread answers to submissions held three times the listener's budget](doors/unread-submissions-passed-the-budget.md)
- [An unused connection kept a stopping worker alive for 32 s](doors/unused-connection-keeps-worker.md)
- [A withdrawn request stayed in memory while its door could not pack](doors/withdrawn-request-stayed-listed.md)
- [An orderly stop can close a connection whose call has just begun](doors/stop-closes-a-call-that-has-just-begun.md)
- [An operator that had left served the consortium's name for a period](doors/a-door-that-had-left-served-the-name.md)

## The log and mirrors

- [`watch` exited with 0, and had missed a batch](log/a-close-hid-a-batch-from-watch.md)
- [An operator that was copying the log called a revoked certificate valid](log/a-copying-operator-called-a-revoked-certificate-valid.md)
- [A cut run of the open batch was cached as whole](log/a-cut-run-was-cached-as-whole.md)
- [A damaged bundle of the open batch gave no proofs until the close](log/a-damaged-open-bundle-waited-for-the-close.md)
- [A source that forged slices stayed `up`, and passed an audit](log/a-forged-slice-dropped-no-source.md)
- [A fork within the open batch left no evidence](log/a-fork-in-the-open-batch-left-no-evidence.md)
- [A fork within the open batch went unseen](log/a-fork-in-the-open-batch-went-unseen.md)
- [One hung operator kept new entries from every mirror](log/a-hung-source-stalled-mirrors.md)
- [An operator or mirror without `format` never started again](log/a-lost-format-file-stopped-the-start.md)
- [A mirror whose source was down denied a certificate](log/a-mirror-without-its-source-denied-a-certificate.md)
- [A mirror's policy had no amendments](log/a-mirrors-policy-had-no-amendments.md)
- [A throttled mirror ignored Retry-After, and never backed off](log/a-throttled-mirror-never-backed-off.md)
- [A watch that had no window slept for a minute](log/a-watch-with-no-window-slept-a-minute.md)
- [Damage that an export met waited a day for the mirror](log/an-export-could-not-tell-its-mirror.md)
- [`audit` convicted an earlier release behind a cache that ignores the query](log/an-old-mirror-behind-a-cache.md)
- [An unreadable log looked empty](log/an-unreadable-log-looked-empty.md)
- [A full audit passed a source that withheld signatures at `/v1/windows/N`](log/audit-misses-withheld-signatures.md)
- [The audit passed a forged tile, and another log's policy](log/audit-passes-tiles-and-policy.md)
- [A full audit passed wrong entries that the source's tip called pruned](log/audit-skips-what-a-tip-calls-pruned.md)
- [With large revocation lists, the audit passed a fork](log/audit-without-references.md)
- [An honest mirror behind a cache that ignores the query was called wrong](log/cache-that-drops-the-query.md)
- [`heads --chromium --follow` asked only the founders for batches](log/chromium-follow-stops-at-amendments.md)
- [The page of an operator that was cut off denied a certificate, and vouched for a revoked one](log/cut-off-operators-page.md)
- [A damaged list or amendment froze an export for a day](log/damage-in-memory-served-files-froze-an-export.md)
- [A running mirror never noticed a damaged record of an amendment](log/damaged-amendment-never-mended.md)
- [A mirror's damaged batch stopped an export that had it](log/damaged-batch-stops-export.md)
- [A disk that was away for a moment cost a mirror all its history](log/disk-away-erases-the-archive.md)
- [Each empty batch in pruned history cost `watch --follow` another hour](log/empty-batches-multiply-a-watchs-wait.md)
- [`--check-evidence` upheld a charge made of a true checkpoint](log/evidence-against-a-true-checkpoint.md)
- [An export disowned the entries that its mirror had pruned](log/export-disowns-its-history.md)
- [`lantern export` reported damage when the mirror pruned meanwhile](log/export-fails-when-the-mirror-prunes.md)
- [`export` never mended the hash tiles of its earlier checkpoints](log/export-left-earlier-tiles-wrong.md)
- [A pruning mirror that filled its disk could never prune again](log/full-mirror-cannot-prune.md)
- [A signature shown only to the auditor made honest mirrors stale](log/late-signature-makes-mirrors-stale.md)
- [A running mirror that lost a folder stored nothing until it was restarted](log/lost-folder-stops-a-mirror.md)
- [A mirror called entries that it lacked "pruned"](log/missing-entries-look-pruned.md)
- [Null entries were served for real ones](log/null-entries-for-real-ones.md)
- [An operator that was down across its rotation never signed its old key's windows](log/old-key-misses-windows.md)
- [One damaged window stopped a mirror's export](log/old-window-stops-an-export.md)
- [One flipped bit stopped `export` for good](log/one-bit-stops-export.md)
- [One bad byte made a full-history mirror delete the whole batch](log/one-byte-deletes-an-archived-batch.md)
- [One failed call made a new archive say that it had pruned old batches](log/one-failure-makes-batches-look-pruned.md)
- [One dripping reference held `audit` for 10 minutes](log/one-reference-holds-an-audit.md)
- [A sound amendment record was logged as damaged](log/other-signatures-logged-as-damage.md)
- [Overlapping exports took the heads back](log/overlapping-exports.md)
- [A server that was behind called a revoked certificate "Valid"](log/page-behind-says-valid.md)
- [The page said that receipts were kept while they were being rejected](log/page-calls-receipts-kept.md)
- [The page told owners to open a port that was open](log/page-gives-the-wrong-advice.md)
- [A search listed an expired entry with no mark](log/page-lists-an-expired-entry-unmarked.md)
- [A rejected request showed "no, for now"](log/page-says-no-for-now-of-a-rejection.md)
- [A mirror that was paused answered from the reports of before its pause](log/page-trusts-reports-from-before-a-pause.md)
- [A passing read error erased a sound batch](log/passing-read-error-erases-a-batch.md)
- [An archive could cut off a batch's file while it was being put back](log/reread-cuts-a-restored-batch.md)
- [The scrub fell behind as the log grew](log/scrub-falls-behind-the-log.md)
- [Too few answers passed for "this key has no certificate"](log/silence-passed-for-no-certificate.md)
- [Over a slow link, the audit called a forked or stale source `ok`](log/slow-audit-passes-a-fork.md)
- [The audit blamed honest sources in three ways](log/the-audit-blamed-honest-sources.md)
- [A full audit passed wrong tiles](log/the-audit-passed-wrong-tiles.md)
- [One GET for the last index made an operator unhealthy](log/the-last-index-panicked.md)
- [The three operators that kept the whole log lost it by changing disks in turn](log/the-last-keepers-of-history-lost-it-in-turn.md)
- [Nobody could read the open batch at a mirror that was copying history](log/the-open-batch-waited-for-history.md)
- [The status page misled around a close, and in an outage](log/the-page-misleads-in-an-outage.md)
- [The status page said what was not so](log/the-page-said-what-was-not-so.md)
- [`watch` gave up on a source that was working](log/watch-gives-up-on-a-distant-source.md)
- [`watch --follow` skipped for good the batches that a mirror was still copying](log/watch-never-comes-back.md)
- [After one hole, `watch --follow` skipped batches at a single failed call](log/watch-skips-at-one-failure.md)
- [`watch --follow` skipped expired batches that a source had](log/watch-skips-what-an-archive-has.md)
- [`watch --follow` stopped at an export's pruned batch, and skipped batches between two holes](log/watch-stops-at-an-exports-hole.md)
- [`watch --follow` stopped for good at a pruned batch](log/watch-stuck-at-a-pruned-batch.md)

## Operating

- [A broken disk called itself healthy](operating/a-broken-disk-called-itself-healthy.md)
- [A closed core crashed the operator](operating/a-closed-core-crashed-the-operator.md)
- [A full disk could leave a key file that no start would read](operating/a-cut-line-in-the-key-file.md)
- [A key's thief could keep it from being revoked](operating/a-deactivation-blocked-a-revocation-by-key.md)
- [A fork left an operator healthy](operating/a-fork-leaves-an-operator-healthy.md)
- [In a handover, three tools misled](operating/a-handover-misled-the-tools.md)
- [A leaver never signed the windows that it missed](operating/a-leaver-never-signs-what-it-missed.md)
- [A repeated rotation overwrote keys in use](operating/a-repeated-rotation-overwrites-keys.md)
- [`export --out s3://bucket/x` claimed success](operating/a-url-is-taken-for-a-path.md)
- [A worker that was left on an earlier release checked nothing, and was `ok`](operating/a-worker-of-another-release-was-ok.md)
- [An operator whose HTTPS certificate had expired was healthy](operating/an-expired-https-certificate-was-healthy.md)
- [An order that had ended with no entry became `processing` again](operating/an-invalid-order-was-processing-again.md)
- [An outage withheld the notice and the policy file](operating/an-outage-withheld-signed-things.md)
- [An overtaken rotation had no way on](operating/an-overtaken-rotation-had-no-way-on.md)
- [An operator whose packets sites dropped showed `DISAGREES` 0.0%](operating/blocked-operator-never-disagrees.md)
- [A table spelt `[[Refuse]]` dropped the refusals before it](operating/capital-table-drops-refusals.md)
- [The 503 of an operator that was catching up lacked `no-store`](operating/catching-up-could-be-cached.md)
- [An operator that could not open its accounts signed receipts](operating/closed-accounts-sign-receipts.md)
- [After "A key is lost", `doctor` failed a right installation](operating/doctor-after-a-lost-key.md)
- [`doctor` told a leaver to destroy keys that certificates still needed](operating/doctor-has-a-leaver-destroy-its-keys.md)
- [`doctor` could make an operator's start fail](operating/doctor-makes-a-start-fail.md)
- [`doctor` passed a disk that lacked live files](operating/doctor-misses-absent-files.md)
- [`doctor` passed a link that was down one way](operating/doctor-passed-a-link-that-was-down.md)
- [`doctor` passed a key file on which the operator would not start](operating/doctor-passed-a-read-only-key.md)
- [`doctor` passed a widened listener that met another program's port](operating/doctor-passed-a-widened-listener.md)
- [`doctor` passed orders that the operator could not open](operating/doctor-passed-unreadable-orders.md)
- [`doctor` passed a live backup on which the operator could not start](operating/doctor-passes-a-live-backup.md)
- [`doctor` passed settings on which the operator then exits](operating/doctor-passes-what-cannot-start.md)
- [`doctor` told a departing operator to destroy keys that the log still needed](operating/doctor-says-destroy-keys.md)
- [An early copy of a key file can sign for a second log](operating/early-copy-of-a-key.md)
- [`lantern verify` dropped an empty `--view` or `--state`](operating/empty-view-accepts-revoked.md)
- [`lantern evidence` called a true proof a bad signature](operating/evidence-after-a-rotation.md)
- [`lantern evidence` convicted an operator by its retired key](operating/evidence-from-retired-keys.md)
- [After an outage, `amend fetch` reported no amendments](operating/fetch-takes-silence-for-none.md)
- [Five more answers came from stale state](operating/five-answers-from-stale-state.md)
- [In an idle consortium a rebuilt operator is forgetful for three closes](operating/forgetful-for-three-closes.md)
- [A full batch was called healthy](operating/full-batch-was-healthy.md)
- [After going back to `e9294e5`, an operator with the shipped configuration did not start](operating/going-back-fails-on-the-shipped-config.md)
- [In a handover, `status` said "no quorum" while certificates were issued](operating/handover-called-an-outage.md)
- [Operators whose disks hung between slices were healthy](operating/hung-disks-were-healthy.md)
- [A sync that hung took `/v1/health` and `/metrics` with it](operating/hung-sync-hides-health.md)
- [A key hash in `blocked_keys` barred one form of the key](operating/key-hash-bars-one-form.md)
- [`amend retired` passed on the operator's own copy](operating/keys-retired-on-their-own-copy.md)
- [A kill forgot up to ten minutes of what each door had stored](operating/kill-forgets-rations.md)
- [Large forks hid the evidence against a liar](operating/large-forks-hide-the-evidence.md)
- [After a mass revocation, `status` said "no quorum"](operating/large-lists-time-status-out.md)
- [An operator that missed its own rotation was locked out after an outage](operating/missed-rotation-locks-out.md)
- ["Move an operator" shut the mover's door for a period, and then cut it off](operating/move-waits-a-period-too-long.md)
- [An operator that moved was not dialled at its new address](operating/mover-not-dialled.md)
- [An operator that no peer could hear said that it was healthy](operating/mute-operator-was-healthy.md)
- [No alert saw 40,000 owners waiting in line](operating/no-alert-saw-a-long-line.md)
- [An operator that lacked the notice was no longer forgetful](operating/not-forgetful-without-the-notice.md)
- [`lantern observations` printed a lying door's name as it came](operating/observations-print-a-liars-name.md)
- [With an old policy file, merging keeps an operator's retired approval and drops its good one](operating/old-policy-keeps-a-retired-approval.md)
- [An operator without its new keys was counted as taking part](operating/operator-without-its-keys-takes-part.md)
- [Commands chose the operators in force by the clock](operating/operators-chosen-by-the-clock.md)
- [A `[[peer]]` table for a member that joined by amendment stopped the start](operating/peer-table-for-a-newcomer.md)
- [Peers whose resolvers failed counted as spares](operating/peers-without-resolvers-were-spares.md)
- [An operator said `pending` for requests whose batch it served](operating/pending-behind-the-log.md)
- [A leaver that lost its disk never signed its last window](operating/rebuilt-leaver-never-signs.md)
- ["Rotate a key" destroyed keys that the log still needed](operating/rotation-destroys-needed-keys.md)
- [An operator locked itself out by deciding its own rotation first](operating/rotation-locks-out-by-deciding-first.md)
- [Some runbooks worked only once on a machine](operating/runbooks-worked-only-once.md)
- [Slow disks stopped issuance, and raised no alert](operating/slow-disks-raised-no-alert.md)
- [`lantern_spare_operators` counted peers that heard nobody](operating/spares-that-were-not-there.md)
- [The page and `lantern status` counted spares across broken links](operating/spares-were-counted-across-broken-links.md)
- [`status --mirror` called a mirror with gaps ok](operating/status-passes-a-mirror-with-gaps.md)
- [`status` exited with 0 while it held proof of a fork](operating/status-passes-a-proven-fork.md)
- [`status` called a source `ok` though its view never came](operating/status-passes-a-source-with-no-view.md)
- [After an outage, `status` said that batch 0 was never published](operating/status-says-batch-0.md)
- [certbot, lego and dehydrated could not follow the manual to another operator](operating/stock-clients-cannot-switch-doors.md)
- [An operator that could not write said that it had published nothing](operating/stopped-node-says-batch-zero.md)
- [`amend submit` said that an amendment had expired, and the log then recorded it](operating/submit-says-expired.md)
- [After a restart, an operator stopped telling of a submitted amendment](operating/submitted-amendment-forgotten.md)
- [The same keys signed a second log](operating/the-same-keys-signed-a-second-log.md)
- [The status page misread outages](operating/the-status-page-misread-outages.md)
- [Errors in TOML files named a letter that was not there, or a Go field](operating/toml-errors-name-the-wrong-thing.md)
- [The systemd units and the alerts had gaps](operating/units-and-alerts-had-gaps.md)

## Owners' tools

- [A watch that adds a domain and fails forgets its place](owners/a-failed-watch-forgets-its-place.md)
- [A `cert.pem` that could not be replaced never made `renew` exit with 3](owners/a-file-left-behind-is-never-urgent.md)
- [On a full disk, `renew` dropped an interrupted request](owners/a-full-disk-drops-a-request.md)
- [`watch` raised the alarm for a site's own new key](owners/a-key-made-during-a-watch.md)
- [A replacement waited at the door that had held up its request](owners/a-replacement-waited-at-the-same-door.md)
- [A stopped DNS hook's children ran on](owners/a-stopped-hook-ran-on.md)
- [A time-out made an acknowledged revocation look failed](owners/a-timeout-hid-an-acknowledged-revocation.md)
- [`watch --follow` stopped looking for minutes](owners/a-watch-stopped-looking.md)
- [An ACL on `key.pem` opened the key to its group, and locked the server out](owners/acl-opens-a-key.md)
- [An added name that failed its check kept `server.pem` on an old certificate](owners/added-name-freezes-server-pem.md)
- [A site with no renewal.toml lost --reload](owners/adopted-site-loses-reload.md)
- [`watch --state` hid another customer's key for a domain that was added](owners/an-added-domain-hid-a-surprise.md)
- [`watch` skipped the open batch, and exited with 0](owners/an-old-first-view-hid-the-open-batch.md)
- [After an amendment to draft 9, Caddy could not start](owners/caddy-cannot-load-draft-9.md)
- [A native client called seven times a second in an outage](owners/client-hammers-in-an-outage.md)
- [One run with the clock ahead stopped a site's renewals](owners/clock-ahead-stops-renewals.md)
- [A CSR for a new key locked browsers out for a day](owners/csr-for-a-new-key.md)
- [A CSR for a new key replaces the working certificate at once](owners/csr-key-change-skips-the-day.md)
- [DNS records stayed up for good if a run ended just after its certificate](owners/cut-off-cleanup-leaves-records.md)
- [One flipped bit in certs/ was copied over a sound server.pem](owners/damaged-copy-is-served.md)
- [A damaged note of a dropped request stopped `watch --site`](owners/damaged-note-stopped-a-watch.md)
- [A dangling link in a site's directory made `renew` exit with 2](owners/dangling-link-fails-renew.md)
- [Different DNS hooks ran at once](owners/different-hooks-overlap.md)
- [One lying door kept a renewal of many sites to itself](owners/door-drips-receipts.md)
- [One door could answer a renewal with the site's old certificate](owners/door-replayed-the-old-certificate.md)
- [A visitor could leave the path of `--to`](owners/dot-segments-left-the-path-of-to.md)
- [A certificate passed for the answer to a later request](owners/earlier-certificate-answered-a-request.md)
- [An expired ordinary certificate raised no alert](owners/expired-ordinary-raised-no-alarm.md)
- [A request whose certificate had expired was awaited without end](owners/expired-request-is-resumed.md)
- [A failed renew --force --new-key was never tried again](owners/failed-new-key-never-retried.md)
- [One run with a fast clock moved `server.pem` too soon, for good](owners/fast-clock-moved-server-pem.md)
- [A first `--dns-persist` always failed, and certbot's account could not be used](owners/first-dns-persist-run-failed.md)
- [One file in `sites/certs/` dropped every site](owners/folder-named-certs-hid-all-sites.md)
- [`renew --force --new-key` did nothing, and exited with 0](owners/force-dropped-when-busy.md)
- [A forced renewal that failed early was forgotten](owners/forced-renewal-is-forgotten.md)
- [On a full disk, a forced change of key was forgotten without a word](owners/full-disk-forgot-a-forced-renewal.md)
- [A Go server went on serving a revoked certificate](owners/go-server-serves-revoked.md)
- [A Go server kept a certificate that was about to be revoked](owners/go-server-stays-for-a-planned-revocation.md)
- [A DNS hook ran beside another's long call](owners/hook-beside-a-long-call.md)
- [One DNS hook ran several times at once](owners/hook-with-two-paths.md)
- [One site's hanging DNS hook kept every other site from renewing](owners/hung-dns-hook.md)
- [A door that hung after `checking` cost the client 21 s](owners/hung-door-after-checking.md)
- [One web root that hung stopped every other, and the run never ended](owners/hung-web-root.md)
- [An installed site in the ACME client's own folder served what did not verify](owners/install-serves-what-it-refuses.md)
- [A request that was interrupted while it was checked was never collected](owners/interrupted-request-is-not-collected.md)
- [An interrupted request stopped a working site's renewals](owners/interrupted-request-stops-renewals.md)
- [cert.pem and key.pem could disagree after a crash](owners/key-and-certificate-disagree.md)
- [A change of key deleted `standalone.pem`](owners/key-change-deleted-standalone-pem.md)
- [A private key was copied into a file that anyone could read](owners/key-copied-world-readable.md)
- [`revoke draft --key-file` left compromised keys unrevoked](owners/key-file-leaves-keys-out.md)
- [`key.pem` was not the key of `cert.pem` after a crash and a failed request](owners/key-parts-from-certificate.md)
- [A certificate from a delayed batch was served at once](owners/late-batch-served-at-once.md)
- [A late renewal replaced a working certificate with a form that no browser takes](owners/late-renewal-locked-browsers-out.md)
- [A leftover next.key destroyed the owner's key](owners/leftover-next-key.md)
- [A change of key showed a linked key to every user](owners/linked-key-exposed.md)
- [Beside a linked key, a server could not be let in](owners/linked-key-locks-the-server-out.md)
- [A linked key was opened to a group that could not reach it](owners/linked-key-opens-to-a-group.md)
- [A compromised key whose list had expired was asked for without end](owners/listed-key-forgotten.md)
- [`revoke --compromised DIR` ended before any signed list had the key](owners/listed-keys-were-not-awaited.md)
- [One renew by hand made the timer's --reload miss a change](owners/manual-renew-owes-no-reload.md)
- [`revoke draft` took minutes over a file of many keys](owners/many-keys-take-minutes.md)
- [--new-key was dropped if cert.pem was missing](owners/new-key-dropped.md)
- [A waiting next.key undid the permissions that let a server in](owners/new-key-drops-permissions.md)
- [Adding a name took the old names down for a day](owners/new-name-skips-the-day.md)
- [A refused directory never gave exit status 3](owners/no-alert-for-refused-directory.md)
- [A renewal.toml with no dns_wait waited 0 s](owners/no-dns-wait-by-default.md)
- [No search worked between the first close and its window](owners/no-search-between-the-first-close-and-its-window.md)
- [After an expiry or a revocation, `renew` left browsers out until its next run](owners/no-wait-after-an-expiry.md)
- [`Obtain` returned a certificate that the same client had revoked](owners/obtain-returned-a-revoked-certificate.md)
- [An odd host or target reached the web server's private hosts](owners/odd-host-passes-the-proxy.md)
- [One door's odd refusal kept `renew` from replacing a listed key](owners/odd-refusal-spoiled-the-others.md)
- [A run that reaches no operator does not move `server.pem` on (by design)](owners/offline-run-keeps-an-old-certificate.md)
- [One door that said pending held a resumed request for a whole period](owners/one-door-held-a-resumed-request.md)
- [One slow `Date` kept an expired certificate in service](owners/one-slow-date-kept-an-expired-certificate.md)
- [`renew` and `request` destroyed another CA's certificate](owners/ordinary-certificate-destroyed.md)
- [An ordinary certificate in `cert.pem` stopped being served](owners/ordinary-certificate-in-cert-pem.md)
- [Moving from another CA with --new-key destroyed its key](owners/other-cas-key-destroyed.md)
- [A paused operator held up `lantern request` for a minute after its certificate had come](owners/paused-operator-holds-up-the-owner.md)
- [A self-signed or staging certificate passed for a site's ordinary one](owners/placeholder-passed-for-ordinary.md)
- [With a pointer to a `DNSHook`, each order waited for DNS in turn](owners/pointer-to-a-dns-hook.md)
- [The record that `--dns-persist` printed did not cover a wildcard](owners/printed-record-covers-no-wildcard.md)
- [The proxy called `localhost` from a second address, and the web server's bans lapsed](owners/proxy-called-localhost-by-ipv6.md)
- [The proxy turned `%2F` into a slash](owners/proxy-decoded-a-path.md)
- [The proxy dropped bytes of an upload](owners/proxy-dropped-bytes-of-an-upload.md)
- [The proxy served an ordinary certificate without its whole chain](owners/proxy-dropped-part-of-a-chain.md)
- [The proxy labelled an untyped answer as HTML](owners/proxy-guesses-a-type.md)
- [The proxy kept serving what `revoke --compromised DIR` had revoked](owners/proxy-kept-what-revoke-had-revoked.md)
- [The proxy made a web server's local pages public](owners/proxy-made-local-pages-public.md)
- [Behind the proxy, nginx sent visitors to its own port](owners/proxy-passed-on-a-private-port.md)
- [The proxy passed over three kinds of ordinary file in silence](owners/proxy-passes-over-ordinary-files.md)
- [Under `ip_nonlocal_bind`, the proxy could not reach a web server on another machine](owners/proxy-takes-any-address-for-its-own.md)
- [The proxy took a far IPv6 web server for its own](owners/proxy-took-a-far-ipv6-server-for-its-own.md)
- [`rebuild` gave an older certificate](owners/rebuild-gave-an-older-certificate.md)
- [`lantern rebuild` gave an older certificate while a validator lagged](owners/rebuild-passed-over-a-lagging-entry.md)
- [A kill in a change of key made a relative link absolute](owners/relative-key-link-made-absolute.md)
- [A relative webroot or dns_hook started from the working directory](owners/relative-paths.md)
- [A reload that had never worked raised no alarm](owners/reload-never-worked.md)
- [A failing reload raised no alarm in a busy or refused directory](owners/reload-not-counted-when-busy.md)
- [One `renew` ran a reload command twice](owners/reload-ran-twice.md)
- [A revoked site's reload waited hours for another site](owners/reload-waits-for-other-sites.md)
- [A renewal by an ordinary user locked the web server out of `server.pem`](owners/renew-locks-a-server-out.md)
- [`renew` served a certificate whose negated key was listed](owners/renew-misses-negated-key.md)
- [Under cron, a cut-off host expired while every run exited with 0](owners/renew-never-ends.md)
- [`renew` took on more sites than it could store](owners/renew-runs-out-of-open-files.md)
- [Once `key.pem` was listed, an interrupted `request` never resumed](owners/request-does-not-resume-after-a-listed-key.md)
- [`request` cancelled a change of key that was owed](owners/request-drops-owed-key.md)
- [`request` erased `ordinary` from `renewal.toml`](owners/request-erased-ordinary.md)
- [`request` and `install` stopped at a fault in `certs/`](owners/request-stops-at-a-fault-in-certs.md)
- [`lantern request` waited for a window that did not exist](owners/request-waited-for-a-window.md)
- [After an amendment, a resumed request lost its certificate](owners/resume-drops-receipt.md)
- [One failure of a repeated present dropped an issued certificate](owners/resume-runs-present-again.md)
- [The proxy resumed a revoked certificate's session](owners/resumed-session-of-a-revoked-certificate.md)
- [A resumed `stolen` ended before the compact form](owners/resumed-stolen-left-no-compact-form.md)
- [A resumed `stolen` revoked the new shared key](owners/resumed-stolen-revoked-the-new-key.md)
- [A name that was added again, and failed, kept `server.pem` from moving on](owners/returning-name-freezes-server-pem.md)
- [revoke of a file with two certificates revoked one](owners/revoke-drops-second-certificate.md)
- [`revoke --compromised DIR` exited with 1 after it had succeeded](owners/revoke-failed-after-succeeding.md)
- [revoke gave up in an outage, and the steps for a stolen key hid it](owners/revoke-gives-up-in-an-outage.md)
- [`revoke --standalone` held its port until the close](owners/revoke-held-its-port.md)
- [`revoke --compromised DIRECTORY` passed over a certificate in silence](owners/revoke-skips-a-key.md)
- [A run that reached no operator put a revoked certificate back in service](owners/revoked-certificate-served-again.md)
- [A running Go server went on presenting a certificate that `renew` had set aside](owners/running-go-server-misses-a-revocation.md)
- [A slip in renewal.toml left a revoked certificate in service, with no alert](owners/served-certificate-not-judged.md)
- [A server that the reload command had started died at its next line of output](owners/server-died-after-its-reload.md)
- [`server.pem` moved on late](owners/server-pem-moves-on-late.md)
- [server.pem got a certificate with no key](owners/server-pem-without-key.md)
- [The steps for a stolen key could revoke the new key of sites that share one](owners/shared-new-key-is-revoked.md)
- [Silent sites held up a large run](owners/silent-sites-hold-up-a-large-run.md)
- [At a short period, a clock that was two periods slow made `request` loop](owners/slow-clock-looped-a-request.md)
- [With a slow clock, `renew` called an expired certificate "not due" and exited with 0](owners/slow-clock-never-renews.md)
- [A slow DNS hook kept other sites from being renewed](owners/slow-hook-starves-sites.md)
- [With many DNS sites due, no request was ever sent in time](owners/slow-hooks-never-finish.md)
- [Four old copies of a wildcard hid all the renewed ones](owners/stale-copies-hid-a-wildcard.md)
- [One site's stalled order kept another from its compact form](owners/stalled-order-held-back-a-compact-form.md)
- [A site's stalled order kept its compact form from its server](owners/stalled-order-held-back-a-reload.md)
- [After the steps for a stolen key, the thief could revoke each new certificate](owners/stolen-account-key-revokes.md)
- [`lantern stolen` could end without the compact forms](owners/stolen-ends-a-batch-early.md)
- [The steps for a stolen key missed the key of a dropped request](owners/stolen-key-of-a-dropped-request.md)
- [On an installed site, the steps for a stolen key left the ACME client's newest key valid](owners/stolen-key-steps-miss-the-clients-key.md)
- [The steps for a stolen key could leave the revoked certificate served](owners/stolen-key-steps-stop-short.md)
- [The steps for a stolen key left the served key valid](owners/stolen-key-steps.md)
- [`stolen` never finished for a `--csr` site](owners/stolen-never-ended-for-a-csr.md)
- [`stolen --no-wait` waited for the close](owners/stolen-no-wait-waited.md)
- [`stolen` said nothing of an account key behind a link](owners/stolen-silent-on-a-linked-account.md)
- [A stopped request overwrote a later edit of `renewal.toml`](owners/stopped-request-undid-an-edit.md)
- [A `renew` that was stopped in its wait left the next with none](owners/stopped-wait-was-forgotten.md)
- [A rebuilt certificate for a stranger's name was served](owners/strangers-certificate-served.md)
- [A stray file made `renew` exit with 3](owners/stray-file-is-urgent.md)
- [The manual's `watch` called the owner's own key unknown](owners/the-manuals-watch-called-an-own-key-unknown.md)
- [The steps for a stolen key missed old keys](owners/the-stolen-key-steps-missed-old-keys.md)
- [Three sources could hide a stolen key's certificate](owners/three-sources-hide-a-stolen-keys-certificate.md)
- [`watch` told its hook nothing after a wrong `--from`, a full disk or one damaged file](owners/three-ways-to-a-blind-watch.md)
- [In an overload, every turn went to an owner who was about to leave](owners/turns-for-owners-who-have-left.md)
- [Two hung operators cost a watch a minute](owners/two-hung-operators-cost-a-watch-a-minute.md)
- [Two spellings of one `--standalone` port failed a good site](owners/two-spellings-of-a-port.md)
- [A visitor's `X_Real_IP` passed for the proxy's](owners/underscores-speak-for-the-proxy.md)
- [A file that could not be written or shared stopped a site's renewals](owners/unwritable-file-stops-renewals.md)
- [A visitor could give the web server an address of its choice](owners/visitor-speaks-for-the-proxy.md)
- [`watch` read `--key` files once](owners/watch-read-its-key-files-once.md)
- [`watch --key` refused a provider's certificates](owners/watch-refuses-a-providers-certificates.md)
- [A link in the web root gave only "path escapes from parent"](owners/web-root-link.md)
- [A wildcard in place of every name was served at once](owners/wildcard-skips-the-day.md)
- [After a change of key, `--dns-persist` printed a record that could not pass](owners/wrong-record-after-a-key-change.md)
- [With the newest certificate revoked, server.pem went to one that clients could not check](owners/young-stand-in.md)

## Protocol

- [A door kept a short request whose key was listed, and never rejected it](protocol/a-barred-request-lacked-its-noes.md)
- [A request that a revocation had barred was called waiting](protocol/a-barred-request-was-called-waiting.md)
- [A barrier counted the wrong members in a handover](protocol/a-barrier-crossed-a-handover.md)
- [A door with a wrong clock kept requests that it could not seal](protocol/a-door-with-a-wrong-clock-kept-requests.md)
- [A full batch had an empty slice signed each second](protocol/a-full-batch-signed-empty-slices.md)
- [A lane that was slow to fetch delayed a batch past ten minutes](protocol/a-lane-that-is-slow-to-fetch.md)
- [A liar had its junk charged to honest doors](protocol/a-liar-spends-honest-doors-shares.md)
- [One door's proofs stopped every receipt, and held up the close](protocol/a-liars-proofs-hold-up-the-close.md)
- [A peer that never answers held up a refusal](protocol/a-mute-peer-held-up-a-refusal.md)
- [A peer could queue 4 GiB, and keep its place among the archive's peers](protocol/a-peer-fills-the-queues.md)
- [A door that had just started trusted withholders for five seconds](protocol/a-restarted-door-trusts-withholders.md)
- [A revoked entry left its request waiting for the close](protocol/a-revoked-entry-left-its-request-waiting.md)
- [An amendment took an order's fifth passer](protocol/amendment-takes-a-fifth-passer.md)
- [An entry could rest on CAA checks of 8 hours and 2 minutes](protocol/carried-yes-outlasts-its-hours.md)
- [An owner who began at a lying door was held up at honest ones](protocol/check-waits-in-a-liars-turn.md)
- [A yes given with the clock at 1970 split the tally](protocol/clock-at-1970-splits-the-tally.md)
- [After an outage, a native request waited up to 30 s more](protocol/door-asks-late-after-an-outage.md)
- [The doors stayed open after the core had stopped](protocol/doors-outlived-their-core.md)
- [An operator that had been down was said to disagree](protocol/downtime-counts-as-disagreement.md)
- [Dropped checks took 4 GiB of each peer](protocol/dropped-checks-fill-memory.md)
- [An entry that a departing operator signed is entered again](protocol/entered-twice-after-a-departure.md)
- [After an outage, every overdue batch waited the whole patience](protocol/every-overdue-batch-waits.md)
- [A door that could not tell called a request expired](protocol/expired-at-a-door-that-could-not-tell.md)
- [One early report made honest operators send each other the same parcels until the close](protocol/false-cost-refetches-parcels.md)
- [Two signed heads left no evidence if the false one came first](protocol/false-head-first-leaves-no-evidence.md)
- [One liar with retired keys had every operator serve a false head](protocol/false-head-of-retired-keys.md)
- [A false start after an outage spent the patience of the real return](protocol/false-start-spends-the-patience.md)
- [A fifth operator without its log and four restarted ones waited for each other](protocol/fifth-and-four-wait-for-each-other.md)
- [With two down, a flapping resolver or link stopped publication](protocol/flapping-stops-publication.md)
- [A lying door could enter a held request after every operator had rejected it](protocol/held-request-packed-as-new.md)
- [A hold that named a record made honest operators send it to each other until the close](protocol/hold-names-a-record.md)
- [After a start, an operator called included requests pending](protocol/included-then-pending-after-a-start.md)
- [With one good request, a liar had its peers sync junk without end](protocol/junk-parcels-fill-the-wal.md)
- [A key change stranded a short native entry](protocol/key-change-strands-a-native-entry.md)
- [A newcomer's outcome lists waited behind lanes that it did not need](protocol/lanes-hold-up-a-skip.md)
- [After a power cut, the last slice's entries were pending again](protocol/last-slice-pending-after-a-power-cut.md)
- [After a wrong clock was repaired, the close took ten minutes more](protocol/late-close-after-a-clock-is-repaired.md)
- [One operator could take a certificate's standalone form away](protocol/late-signature-takes-the-standalone-form.md)
- [A leader could age a proposal by holding its body back](protocol/leader-ages-a-proposal.md)
- [A request whose door had leapt over its batch got no answer, and stayed in memory for good](protocol/leapt-request-gets-no-answer.md)
- [A liar took its yes back after the receipt](protocol/liar-takes-its-yes-back.md)
- [A liar's junk proofs spent every honest door's budget for checks](protocol/liars-proof-spends-honest-budgets.md)
- [Two liars swell the outcome lists](protocol/liars-swell-the-lists.md)
- [Two liars that claim room and say no got most receipts rejected](protocol/liars-that-say-no-break-receipts.md)
- [After an outage of over 8 hours, a revocation that got 200 was rejected](protocol/long-outage-loses-a-revocation.md)
- [An outage of over eight hours rejected requests that all seven had passed](protocol/long-outage-rejects-passed-requests.md)
- [After `lifetime` was raised, a returning operator could not catch up](protocol/longer-lifetime-strands-an-operator.md)
- [After a lost disk, a bare quorum gave no receipt until the close](protocol/lost-disk-and-bare-quorum.md)
- [With five up, one that had lost `recent/` never finished mending](protocol/lost-index-stops-five.md)
- [A parcel that the disk had lost counted as sound](protocol/lost-parcel-is-sound.md)
- [Nine registrable names were refused as public suffixes](protocol/names-refused-as-suffixes.md)
- [A newcomer that was short of CPU asked again for what was in line](protocol/newcomer-asks-again-for-what-is-in-line.md)
- [Over a very slow link, a restarted operator never rejoined](protocol/no-connection-over-a-slow-link.md)
- [With `instant = false`, an order in a handover's last batch was lost with one validator](protocol/no-spares-before-a-handover.md)
- [No status for a short entry after its close](protocol/no-status-for-a-short-entry-after-its-close.md)
- [After a lost quorum, certificates were issued on CAA checks of any age](protocol/old-caa-checks-after-a-lost-quorum.md)
- [An operator's return after a long outage got good requests rejected](protocol/old-yes-ends-the-wait.md)
- [An old yes hid its author's no, and a close waited for nothing](protocol/old-yes-hides-a-no.md)
- [One liar's lane took 3.4 GiB of memory](protocol/one-lane-takes-gigabytes.md)
- [One liar made every door say that the batch is full](protocol/one-liar-fills-every-batch.md)
- [One liar got every good request rejected](protocol/one-liar-gets-good-requests-rejected.md)
- [One liar slowed catching up to two slices a second](protocol/one-liar-slows-catching-up.md)
- [One liar stopped publication for as long as it liked](protocol/one-liar-stops-publication.md)
- [An operator that lacked an old revocation list was healthy, and said yes to nothing](protocol/operator-without-a-list.md)
- [Good requests were rejected after their receipts when three operators slowed down](protocol/operators-that-slow-down-break-receipts.md)
- [An outage between the reports and the signatures issues on old CAA checks](protocol/outage-after-the-reports.md)
- [After an outage, passing noes rejected good requests at once](protocol/outage-cuts-off-the-retries.md)
- [A long outage in a handover rejected acknowledged ACME orders](protocol/outage-in-a-handover.md)
- [Some planted bugs were caught only by chance](protocol/planted-bugs-caught-by-chance.md)
- [A pulse could state more room than one can write](protocol/pulse-with-too-much-room.md)
- [A restart took a liar's made-up revocations for pending ones](protocol/recall-takes-junk-revocations.md)
- [Four gaps that sure yeses left](protocol/receipts-that-liars-still-break.md)
- [Receipts were given while three resolvers were known to fail](protocol/receipts-with-failing-resolvers.md)
- [A released client retries a site that one or two operators fail](protocol/released-client-retries-a-failing-site.md)
- [One liar made honest operators keep their wants for ever](protocol/repeated-answer-keeps-wants.md)
- [One faulty operator filled a batch with repeated entries](protocol/repeated-entries-fill-a-batch.md)
- [A report just before a long outage cost a yes](protocol/report-before-a-long-outage-costs-a-yes.md)
- [A restart ended the retries](protocol/restart-ends-the-retries.md)
- [An operator that kept restarting held up a close for good](protocol/restart-refills-the-budget.md)
- [An operator holds a revocation that it cannot judge yet](protocol/revocation-held-without-a-verdict.md)
- [A second amendment silently replaced one that all seven had taken](protocol/second-amendment-replaces-the-first.md)
- [A door with a slow clock gave a receipt on a yes that missed the reports](protocol/slow-door-counts-a-late-yes.md)
- [An operator that had lost `recent/` let others call an acknowledged request unknown](protocol/stand-in-confirms-unknown.md)
- [A core that had stopped reopened only once the evidence could be written](protocol/stopped-core-waits-for-other-disks.md)
- [An operator's stores could take a slice that was never decided](protocol/stores-took-an-undecided-slice.md)
- [A returning operator validated only part of the stranded entries](protocol/stranded-entries-after-a-restart.md)
- [One stranded entry had a liar's whole lane proved at once](protocol/stranded-entry-unleashes-proofs.md)
- [Junk in a liar's lane had its proofs checked outside the doors' turns](protocol/tallied-junk-skips-turns.md)
- [A liar made the tally read a parcel for each entry](protocol/tally-rereads-parcels.md)
- [The balancer ran out of ports](protocol/the-balancer-ran-out-of-ports.md)
- [Two liars can fill a batch](protocol/two-liars-fill-a-batch.md)
- [`client.Wait` outlived the certificate](protocol/wait-outlived-the-certificate.md)
- [A lost refusal was never repeated](protocol/a-lost-refusal-was-never-repeated.md)

## Relying parties

- [A file that a renewal had just moved was reported as a fault](relying-parties/a-moved-file-was-a-fault.md)
- [A client announced a batch in which it could not check the certificate](relying-parties/client-announced-what-it-could-not-check.md)
- [`dial.Transport` offered HTTP/2, and spoke HTTP/1.1](relying-parties/dial-offered-h2.md)
- [One lying source stalled `lantern verify` for minutes](relying-parties/dripping-source-stalls-verify.md)
- [A Go server preferred an expired certificate to one that was about to be revoked](relying-parties/expired-comes-before-leaving.md)
- [No reader could use an export on a store that says 403 for a missing file](relying-parties/export-on-a-store-that-says-403.md)
- [Two windows agreed, where a window and its slice conflicted](relying-parties/first-window-of-format-3-hides-a-fork.md)
- [A Go client with a full disk refused a good certificate](relying-parties/full-disk-refuses-a-certificate.md)
- [A Go server had nothing to present after a revocation, or kept presenting what was revoked](relying-parties/go-server-and-revoked-certificates.md)
- [A Go server went back to a revoked certificate when a site had no other](relying-parties/go-server-falls-back-to-revoked.md)
- [A Go server that was out of files for a moment forgot every site's certificates](relying-parties/go-server-forgets-its-sites.md)
- [A compact certificate with an unknown signature made no verifier fetch its window](relying-parties/greased-certificate-fetches-no-window.md)
- [One source that hid signatures had a profile mark good sites as revoked](relying-parties/hidden-signatures-marked-good-sites.md)
- [After a late batch, an updater accepted a revoked certificate for five more minutes](relying-parties/late-batch-late-revocation.md)
- [After a batch that was over ten minutes late, updaters accepted a revoked certificate for five more minutes](relying-parties/late-batch-waits-five-minutes.md)
- [A listed key's negated point was certified, and stayed valid](relying-parties/negated-key-stays-valid.md)
- [A valid certificate's standalone form could not be made from the log](relying-parties/no-standalone-form-from-the-log.md)
- [An old view took revocations out of a Chromium profile](relying-parties/old-view-rolls-a-profile-back.md)
- [At draft 9, the proxy locked Chromium out](relying-parties/profile-announced-draft-9.md)
- [Retired keys forged a standalone certificate for a current verifier](relying-parties/retired-keys-forge-a-standalone-certificate.md)
- [`--state` went back when two runs shared it](relying-parties/shared-state-goes-back.md)
- [With a slow clock, commands believed the first stale source](relying-parties/slow-clock-believed-a-stale-source.md)
- [An updater with a slow clock went on taking a revoked certificate](relying-parties/slow-clock-delayed-a-revocation.md)
- [A slow clock refused a fresh standalone certificate, despite the window](relying-parties/slow-clock-refuses-a-fresh-certificate.md)
- [A very slow clock spoiled a Chromium profile](relying-parties/slow-clock-spoiled-a-profile.md)
- [One stale source kept a Go client on an old view for five minutes](relying-parties/stale-source-ends-a-round.md)
- [Each stale source delayed a revocation by 15 to 30 s](relying-parties/stale-sources-delayed-a-revocation.md)
- [One stall made `Selector.Watch` stop looking for a hundred times as long](relying-parties/stall-blinds-watch.md)
- [After a suspend, a relying party kept its old view for up to an hour](relying-parties/suspend-delays-the-view.md)
- [A source that trickled junk for a list froze an updater](relying-parties/trickled-list-froze-an-updater.md)
- [`verify` was silent about an overdue source](relying-parties/verify-was-silent-about-an-overdue-source.md)
- [A window with the largest number hung its reader](relying-parties/window-numbers-wrap.md)

## Revocation

- [An operator that was cut off said that there was no notice](revocation/a-cut-off-operator-denied-a-notice.md)
- [`revoke draft --batch` covered part of a closed batch](revocation/a-draft-covered-part-of-a-closed-batch.md)
- [A door's restart gave away the room for keys that is kept for small domains](revocation/a-restart-gave-away-the-kept-room.md)
- [`revoke show` counted other certificates as renewals](revocation/a-strangers-certificate-counted-as-a-renewal.md)
- [A lying door's revocations could hold up every door's](revocation/all-doors-shared-one-queue.md)
- [A damaged outcome list stopped drafts and the sweep](revocation/damaged-outcomes-stop-a-draft.md)
- [A decision that was dated back counted retired keys](revocation/dated-back-decision-counts-retired-keys.md)
- [The operators' decision gave up in an outage](revocation/decision-gave-up-in-an-outage.md)
- [`revoke submit` exited with 0 before any signed list had the revocation](revocation/done-before-any-list-had-it.md)
- [An account's former key could revoke for two more batches](revocation/former-key-revokes.md)
- [Going back dropped an urgent notice without a word](revocation/going-back-drops-a-notice.md)
- [Good revocations by control of names spent the limit on unknown orders](revocation/good-revocations-counted-as-searches.md)
- [A decision of over 32,768 entries left its requests' later entries to the sweep](revocation/large-decision-misses-repeats.md)
- [A door on a slow link never got a large notice](revocation/large-notice-fills-a-link.md)
- [A later notice was refused if it asked for earlier renewal](revocation/later-notice-refused.md)
- [An account key that was listed as compromised still got certificates](revocation/listed-account-key-got-certificates.md)
- [A listed key revoked the owner's new certificates by its DNS record](revocation/listed-key-revoked-by-its-record.md)
- [A listed RSA key with an unusual exponent left its usual form free](revocation/listed-rsa-key-leaves-its-usual-form.md)
- [Nobody could revoke a certificate whose record three or four operators had lost](revocation/lost-records-block-a-revocation.md)
- [Operators that missed a key change refused the new key's revocation for good](revocation/missed-key-change-rejects-revocations.md)
- [Through ACME, a newer certificate let its account revoke for 6 batches, not 24](revocation/newer-certificate-revokes-for-six-batches.md)
- [No notice could be given in a handover](revocation/no-notice-in-a-handover.md)
- [A notice missed a request's later entry](revocation/notice-misses-a-later-entry.md)
- [Two notices got the same rank, and operators served different ones for good](revocation/notices-of-one-rank.md)
- [Just after a cut, a door served its old notice with no mark](revocation/old-notice-just-after-a-cut.md)
- [A mass revocation by the runbook took down sites that had renewed](revocation/planned-revocation-too-soon.md)
- [A rebuilt operator endorsed no revocation of an older entry while it copied](revocation/rebuilt-operator-endorses-no-old-revocation.md)
- [Renewal information missed a revocation that was on its way](revocation/renewal-information-forgets.md)
- [Renewal information called a certificate fine that verifiers refused for its negated key](revocation/renewal-misses-a-negated-key.md)
- [An operator that had missed a notice gave the usual renewal time for five minutes](revocation/restart-misses-a-notice.md)
- [A revoked certificate still let its account revoke the true owner's](revocation/revoked-certificate-was-a-warrant.md)
- [The manual's way to revoke with no outage took a site down for hours](revocation/revoking-after-a-renewal.md)
- [`revoke show --data` left out the certificates that its operator lacked](revocation/show-hides-what-its-operator-lacks.md)
- [Slow signing used up a notice's wait](revocation/slow-signing-uses-up-a-notice.md)
- [A revocation's status is forgotten](revocation/status-is-forgotten.md)
- [A rolling restart left a mass-revoked certificate valid](revocation/sweep-forgotten-at-restart.md)
- [A door whose index of names lacked a batch gave a rightful revocation a final 403](revocation/unindexed-batch-hides-a-warrant.md)
- [A newer certificate of the same batch could not revoke the older](revocation/warrant-of-the-same-batch.md)

## Storage

- [A backup that was copied over newer files left a gap](storage/a-backup-copied-over-newer-files-left-a-gap.md)
- [One liar made every operator lose a batch's outcomes](storage/a-batch-loses-its-outcomes.md)
- [The lost oldest file of `requests/` or `recent/` passed for pruned](storage/a-lost-first-file-passed-for-pruned.md)
- [A second damage deleted the first `orders.damaged`](storage/a-second-damage-deleted-the-first.md)
- [An old copy of `requests/` passed for current](storage/an-old-index-passed-for-current.md)
- [The poll of an unreadable order got 500](storage/an-unreadable-order-gave-500.md)
- [A flooded list's marks were deleted when no peer could replace them](storage/damaged-marks-are-deleted.md)
- [Damaged orders on a full disk ended the operator](storage/damaged-orders-on-a-full-disk.md)
- [The first operators to leave format 1 called fresh outcomes expired](storage/early-upgraders-call-outcomes-expired.md)
- [Going back to `3e43c57d` and forth again looked like damage](storage/going-back-looked-like-damage.md)
- [Going back to `e9294e5` lost a flooded batch's outcomes](storage/going-back-loses-outcomes.md)
- [Half a filled tile hid entries that were replayed](storage/half-a-tile-hid-replayed-entries.md)
- [A peer that hung held up each flooded list for 20 seconds](storage/hanging-peer-stalls-flooded-lists.md)
- [An operator was `impaired` for an hour after its orders were mended](storage/mended-orders-impaired-an-operator-for-an-hour.md)
- [After a flood, a request that was never made was called rejected](storage/never-made-is-rejected.md)
- [New disks, one at a time, lost confirmed accounts](storage/new-disks-in-turn-lost-accounts.md)
- [An operator of `e9294e5` never gets a flooded batch's outcomes](storage/old-release-lacks-a-flooded-list.md)
- [One bit in `accounts.db` ate all memory at every start](storage/one-bit-in-accounts-ate-memory.md)
- [One small file lost all of a door's orders](storage/one-small-file-lost-all-orders.md)
- [A door could store twice its credit](storage/the-credit-left-out-the-twins.md)
- [A table's twin was never synced or remade](storage/twins-were-never-synced-or-remade.md)
- [An operator restored from a live backup never recovered, and `doctor` saw no damage](storage/wal-without-its-snapshot.md)
- [An operator's memory keeps growing (fixed)](storage/memory-keeps-growing.md)

## Testing

- [A drill's patience was as long as its own outage](testing/a-drill-waited-as-long-as-its-outage.md)
- [A new validator excused any repeated entry](testing/a-new-validator-excused-any-repeat.md)
- [A test raced the mending of a list's marks](testing/a-test-raced-the-mending-of-marks.md)
- [A test wrote a file while a watch was looking](testing/a-test-wrote-a-file-during-a-look.md)
- [The second checker excused an order for want of passers](testing/an-order-was-excused-for-want-of-passers.md)
- [The simulator no longer checked that a signature leaves only after a recovery](testing/audit-of-recovery-left-out-signatures.md)
- [The browser's drill counted on a sixth validator for every site](testing/browser-drill-counts-on-a-sixth-validator.md)
- [The checker failed any run with an orderly stop](testing/checker-fails-an-orderly-stop.md)
- [The checker passed orders that were wrongly `invalid`](testing/checker-passed-invalid-orders.md)
- [CI could skip tests, and pass](testing/ci-could-skip-tests.md)
- [False alarms of the simulator's auditor](testing/false-alarms-of-the-auditor.md)
- [The count of first tries excused too much](testing/first-try-excused-too-much.md)
- [A cut relay kept the sockets of callers that had given up](testing/a-cut-relay-kept-sockets.md)
- [In one simulated run, an order got no final answer after an outage of ten hours](testing/an-order-is-not-submitted-again-after-ten-hours.md)
- [The lab and the checker passed runs that broke receipts](testing/judges-excused-broken-receipts.md)
- [The judges lost sight of requests that were being checked](testing/judges-missed-what-is-checked.md)
- [certbot got a 502 when a worker was killed under `lantern-lab up`](testing/lab-balancer-does-not-send-again.md)
- [The lab excused stock clients that a door should have carried](testing/lab-excused-stock-clients.md)
- [The lab's HTTPS proxy could cut an answer short](testing/labs-proxy-cut-a-chain-short.md)
- [`ci/room-and-noes` allowed half as many lapses again as are due](testing/lapses-had-room-to-spare.md)
- [CI passed however many good owners were refused](testing/lost-owners-did-not-gate.md)
- [`ci/junk-overload` now and then broke `P4/no-spare`](testing/no-spare-now-and-then.md)
- [The simulator gave a door no time to answer after a handover](testing/no-time-after-a-handover.md)
- [The lab restarted both of an operator's workers at once](testing/the-lab-restarted-both-workers.md)
- [`go test ./...` failed for every user but root](testing/the-readmes-tests-needed-root.md)
- [The simulator faulted a newcomer that it had not started](testing/the-simulator-held-back-a-newcomer.md)
- [Traefik's drill failed now and then on busy cores](testing/traefik-renewed-before-its-routers.md)
- [`Watch` reported a fault after its context had ended](testing/watch-reported-after-its-end.md)
- [A steady run ended before its last order](testing/a-steady-run-ended-before-its-last-order.md)

## Upgrades

- [A dead leaver stalled an upgrade's first close, and restarts prolonged that](upgrades/a-dead-leaver-stalled-the-first-close.md)
- [An operator that had lost its disk gave final noes about requests from before an upgrade](upgrades/a-final-no-from-an-empty-disk.md)
- [A holder that learnt late of the other holds never checked the request](upgrades/a-hold-that-is-vouched-for-late.md)
- [An operator said that it was ready after it had prevoted](upgrades/a-kept-ready-outlives-a-prevote.md)
- [A power cut left an old log file where the new core reads](upgrades/a-moved-file-keeps-both-names.md)
- [After a pause of a lifetime, a held request had only one entry](upgrades/a-pause-of-a-lifetime-left-one-chance.md)
- [A request that had a receipt was called unknown](upgrades/a-receipt-was-unknown-during-adoption.md)
- [A good request that was sent in an upgrade's pause was rejected](upgrades/a-request-from-the-pause-was-rejected.md)
- [An emptied operator rejected a held request with no reason](upgrades/an-emptied-operator-has-no-reasons.md)
- [An outage just after the upgrade rejected requests that had receipts](upgrades/an-outage-rejects-held-requests.md)
- [After a pause across two closes, one crash stranded every held request](upgrades/an-overdue-batch-was-a-short-entrys-last-chance.md)
- [After an upgrade in batch 0, an emptied operator called a receipt unknown](upgrades/batch-zero-looked-like-a-founding.md)
- [A batch that five had decided was not published by any five upgraded operators](upgrades/decided-batch-waits-for-its-deciders.md)
- [A held order ended `invalid` after a key change, beside one empty disk](upgrades/empty-disk-and-key-change-lose-a-held-order.md)
- [One empty disk in an upgrade lost an acknowledged revocation by control of names](upgrades/empty-disk-loses-a-held-revocation.md)
- ["Go back" left an operator of `5c28eba` unable to start](upgrades/go-back-leaves-new-settings.md)
- [Going back to `3e43c57d` entered other doors' ACME orders twice](upgrades/going-back-enters-orders-twice.md)
- [A held order became 404 while two operators were late, and was then issued to nobody](upgrades/held-order-expires.md)
- [An upgrade dropped an acknowledged revocation whose account had since changed keys or closed](upgrades/key-change-undoes-a-held-revocation.md)
- [Two late operators and one empty disk got good receipts rejected](upgrades/late-holders-and-an-empty-disk.md)
- [What liars could do with the lists of held requests](upgrades/liars-and-held-requests.md)
- [Two liars stretched an adoption to half an hour, and their lists filled memory](upgrades/liars-stretch-an-adoption.md)
- [An operator that upgraded after a close in the pause stopped serving its log](upgrades/no-log-served-in-the-pause.md)
- [After an upgrade from `5c28eba`, an old issued order said `processing`](upgrades/old-issued-order-says-processing.md)
- [One examination with no pass could end a held order](upgrades/one-look-gave-an-order-up.md)
- [An order from before an upgrade was `invalid` while its slice was being signed](upgrades/order-invalid-while-its-slice-was-signed.md)
- [An emptied operator with an old policy file believed three of its members about slice 0](upgrades/outdated-policy-believes-departed-keys.md)
- [After an upgrade's pause, overdue batches closed without what was promised for them](upgrades/overdue-batches-close-empty.md)
- [A rebuilt operator checked a rejected request again, and rewrote its verdict](upgrades/rebuild-rewrites-a-rejection.md)
- [A held request was rejected with seven yeses, and ACME blamed its key](upgrades/rejected-with-seven-yeses.md)
- [A revocation from before the upgrade was `expired`](upgrades/an-old-revocation-was-expired.md)

## Validation

- [One door could dictate a dns-persist-01 record](validation/a-door-dictated-a-persistent-record.md)
- [A listed hash of an RSA key with the exponent 3 left its modulus free](validation/a-key-hash-missed-customary-exponents.md)
- [Beside an AAAA record, the A lookup got half a second](validation/a-lookup-gets-half-a-second.md)
- [A name server could feign an operator's own fault](validation/a-name-server-feigned-an-operators-fault.md)
- [At a short period, a silent site was never rejected](validation/a-silent-site-is-never-rejected.md)
- [A host with nginx's stock rate limit had good requests rejected](validation/bare-503-uses-up-attempts.md)
- [A worker that could open no connection stayed `ok`, and took nearly all visits](validation/broken-worker-takes-all-visits.md)
- [A stale CAA answer used up the TXT record's second look](validation/caa-uses-up-the-second-look.md)
- [New challenges waited behind the last batch's](validation/challenges-behind-the-last-batch.md)
- [A clock that was briefly ahead deleted every observation](validation/clock-deletes-observations.md)
- [Damage to an observations file that ends with a zero passed for a power cut](validation/damage-before-a-final-zero.md)
- [A flipped bit in an observations file could pass for a torn end](validation/damage-passes-for-a-torn-end.md)
- [Four dead sites made all seven operators call themselves failing](validation/dead-sites-make-operators-failing.md)
- [Deleting the notes hid all later ones of that batch](validation/deleted-notes-hide-later-ones.md)
- [A lying door could fill its peers' memory with checks that it had dropped](validation/dropped-checks-stayed-queued.md)
- [Names with an extra address escaped their host's pace](validation/extra-address-escapes-a-pace.md)
- [The manual had a Go server watch certbot's folder, which takes the site down for some clients at each renewal](validation/go-server-on-certbots-folder.md)
- [A rejection listed good names as failed](validation/good-names-listed-as-failed.md)
- [Three addresses that hung used up the visit](validation/hanging-addresses-hide-the-rest.md)
- [An operator's plain `reject` rule was blamed on good sites](validation/icmp-reject-blamed-on-sites.md)
- [A name server's large error was blamed on the operators](validation/large-error-blamed-the-operators.md)
- [Three gaps in the fixes for routers and shared hosts](validation/limits-of-the-host-rules.md)
- [After a new link, a worker with no route was `ok` again and blamed good sites](validation/new-link-makes-a-worker-blame-sites.md)
- [Observations recorded connections that were never tried](validation/notes-of-connections-never-tried.md)
- [`lantern observations` said "passed" of a name that CAA forbade](validation/observation-passed-against-caa.md)
- [Three odd sites were refused without being told what to change](validation/odd-sites-get-vague-reasons.md)
- [A host learned of its failing names one run at a time](validation/one-failing-name-at-a-time.md)
- [A tenant that answers 429 kept its neighbours out](validation/a-tenant-kept-its-neighbours-out.md)
- [One owner's silent names kept a shared host's other tenants waiting](validation/one-owner-fills-a-shared-host.md)
- [One owner could hold every connection for DNS over TCP](validation/one-owner-holds-dns-over-tcp.md)
- [Sites were blamed for an operator's own router or firewall](validation/own-router-blamed-on-sites.md)
- [A permissive resolver got a certificate issued against a forged record](validation/permissive-resolver.md)
- [A `dns-persist-01` record counted for 15 minutes longer than promised](validation/persist-until-counts-too-long.md)
- [A server that agreed on keys only by X25519MLKEM768 was rejected](validation/post-quantum-only-server.md)
- [An operator said yes to an RSA key that it had not tested](validation/prime-modulus-on-others-word.md)
- [A spare check that had just become urgent crashed an operator](validation/promoted-task-crashes-an-operator.md)
- [A prompt site waited for silent ones](validation/prompt-site-waits-for-silent-ones.md)
- [Reasons and advice pointed at the wrong place](validation/reasons-pointed-at-the-wrong-place.md)
- [`[[refuse]]` wanted Punycode, and the lab took a URL for a folder](validation/refusals-wanted-punycode.md)
- [An account that all refused got a certificate, since it had changed its key](validation/refused-account-changed-its-key.md)
- [A resolver that came back without DNSSEC was believed until the next probe](validation/resolver-back-without-dnssec.md)
- [A resolver that was down for 24 s was blamed on the sites](validation/resolver-outage-blamed-on-sites.md)
- [Thirteen kinds of response that Chromium fetches were rejected](validation/responses-that-a-browser-fetches.md)
- [A second address lifted the bound on a host's connections](validation/second-address-lifts-a-bound.md)
- [Behind a CNAME, the second look was answered from the cache](validation/second-look-behind-a-cname.md)
- [One silent lookup hid the parent's good `dns-persist-01` record](validation/silent-level-hides-a-persistent-record.md)
- [A stranger's own 429s throttled somebody else's host](validation/stranger-sets-a-hosts-pace.md)
- [The resolver's control query needed the root's servers](validation/the-control-query-needed-the-root.md)
- [Silent sites with three addresses took every socket](validation/three-addresses-take-every-socket.md)
- [Three refusals gave a reason that pointed the wrong way](validation/three-misleading-reasons.md)
- [Sites were refused for redirects that a browser follows](validation/three-odd-redirects.md)
- [A `dns-persist-01` record was judged in its escaped form](validation/txt-judged-in-its-escaped-form.md)
- [A worker took a `dns-persist-01` record at a public suffix](validation/worker-climbs-to-a-public-suffix.md)
- [After two minutes' outage of a zone, the shipped resolver stopped asking it](validation/zone-stays-dead-after-its-outage.md)

## Workers

- [A key that a worker had passed was tested again](workers/a-passed-key-was-tested-again.md)
- [An answer that was lost beyond a sound worker ended its client with `badNonce`](workers/answer-lost-beyond-a-worker.md)
- [A key change that took effect got `badNonce` after its core's crash](workers/bad-nonce-for-a-change-that-took-effect.md)
- [After a worker's link broke, up to half of its held polls got 503](workers/broken-link-refuses-held-polls.md)
- [A busy worker failed its health check, and its calls then got `badNonce`](workers/busy-worker-fails-health-check.md)
- [With one worker cut off, a restart of the core gave half of all ACME calls a 503](workers/cut-off-worker-refuses-in-a-restart.md)
- [An RSA key that a worker had passed stayed passed after its dismissal](workers/dismissed-workers-keys-stay-passed.md)
- [`doctor` passed a worker that believes a permissive resolver](workers/doctor-passes-an-old-worker.md)
- [A worker that lost its network kept its checks for 30 s](workers/failing-worker-keeps-its-steps.md)
- [One client could hold twice a worker's `listen.memory_mib`](workers/held-polls-exceed-worker-memory.md)
- [Behind a real HAProxy, one hung or cut-off worker ended many stock clients](workers/hung-worker-behind-haproxy.md)
- [A `newAccount` that was repeated after a worker's loss crashed certbot](workers/repeated-new-account.md)
- [An orderly restart of the core ended the clients whose calls a hung worker had](workers/restart-forgets-a-hung-workers-calls.md)
- [A core that was back after 26 s refused the calls that had waited for it](workers/slow-restart-refuses-those-who-waited.md)
- [One anonymous call stopped every native POST at a worker](workers/unread-body-stops-a-worker.md)
- [`worker doctor` crashed once an amendment removed its operator](workers/worker-doctor-crashes-in-a-departure.md)
- [A worker that could check nothing was shown as `ok`, if it also served](workers/worker-that-cannot-check-is-ok.md)
- [With workers, a burst of finalize calls got 503](workers/workers-refuse-a-burst.md)
