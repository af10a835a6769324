# The journal

Each entry below is one design decision: the problem, the options with their numbers, and what failed. Entries are not rewritten, so figures, tests' names and "the release" are those of their day.
Where only a part is superseded, the rest is current. The [manual](../README.md#documentation) describes today's product, and [experiments](experiments/) has the code of rivals that lost.
Holds, lanes, reports, the tally and late answers are superseded by [the switch](decisions/the-switch.md), wherever an entry has them.
So are promises of keys and hearings, by [endings-in-slices](decisions/endings-in-slices.md); reminders to a restored door, by [a-restored-door-knows](decisions/a-restored-door-knows.md); and votes on a revoked order, by [revocation-ends-no-order](decisions/revocation-ends-no-order.md).

The entries are in `decisions/`, `superseded/` and `reviews/`.

## Read these first

Read the [architecture](../docs/design/architecture.md), and keep the [glossary](../docs/reference/glossary.md) beside you. Then these twelve explain why Lantern is as it is:

1. [threshold-signature](decisions/threshold-signature.md): why five operators sign with separate ML-DSA keys, and not with one threshold key.
2. [agreement](decisions/agreement.md): why the operators agree through a Tendermint core of our own.
3. [slices](decisions/slices.md): how the log grows in small signed steps, so that a certificate takes seconds.
4. [the-switch](decisions/the-switch.md): what slices replaced. It explains why many older entries are superseded.
5. [applying-a-slice](decisions/applying-a-slice.md): what every operator must check before a request becomes an entry.
6. [format-3](decisions/format-3.md): the log and the signed windows that relying parties check.
7. [recovery](decisions/recovery.md): how an operator comes back from a restart or a lost disk.
8. [acme](decisions/acme.md): how a stock ACME client can use an operator that may lie.
9. [endings-in-slices](decisions/endings-in-slices.md): why the log orders the changes to ACME accounts.
10. [revocation-on-slices](decisions/revocation-on-slices.md): how a certificate is revoked.
11. [handover](decisions/handover.md): how the operators change without a fork.
12. [one-simulator](decisions/one-simulator.md): how all of this is tested under faults and liars.

## Bugs

[Each bug has a file](bugs/README.md), by area: how it showed, its cause, the fix, its test and what the fix cost. The open ones are listed first.

## The protocol

| Entry | About | State |
|---|---|---|
| [threshold-signature](decisions/threshold-signature.md) | A list of ML-DSA signatures, against threshold BLS | Current |
| [agreement](decisions/agreement.md) | Our own agreement core, against CometBFT | Current |
| [lanes](superseded/lanes.md) | How seven operators come to have the same requests | Superseded by [the switch](decisions/the-switch.md) |
| [close](superseded/close.md) | Building the batch at the close, or as verdicts arrive | Superseded by [the switch](decisions/the-switch.md) |
| [timeouts](superseded/timeouts.md) | How long to wait for a leader | Superseded by [the switch](decisions/the-switch.md) |
| [parcel-size](superseded/parcel-size.md) | How long a parcel waits | Superseded by [the switch](decisions/the-switch.md) |
| [entry-order](superseded/entry-order.md) | The order of entries, against compression | Superseded by [the switch](decisions/the-switch.md) |
| [stranded-entries](superseded/stranded-entries.md) | An entry whose validator never signs | Superseded by [the switch](decisions/the-switch.md) |
| [recovery](decisions/recovery.md) | One mechanism for lost messages, restarts and lost disks | Current |
| [restart](decisions/restart.md) | A start that does not read its old files | Current |
| [node-parts](superseded/node-parts.md) | Splitting the node, and effects as data | Superseded by [the switch](decisions/the-switch.md) |
| [format-2](decisions/format-2.md) | Moving a running log to a new format | Current |

## Slices

| Entry | About | State |
|---|---|---|
| [slices](decisions/slices.md) | The core that issues in slices: its shape and its waits | Current |
| [applying-a-slice](decisions/applying-a-slice.md) | What agreement must remember, and what endorsers answer for | Current |
| [slice-sealing](decisions/slice-sealing.md) | When a door seals, and packs again | Current |
| [something-to-order](decisions/something-to-order.md) | When empty slices are made | Current |
| [slice-timing](decisions/slice-timing.md) | Timers, timeouts and syncs | Current |
| [slice-signatures](decisions/slice-signatures.md) | Spreading signatures, and which heads are kept | Current |
| [slice-catch-up](decisions/slice-catch-up.md) | Replaying slices, and leaping over batches | Current |
| [copying-requests-after-a-leap](decisions/copying-requests-after-a-leap.md) | How an operator gets, and checks, the requests of the entries that it leapt over | Current |
| [format-3](decisions/format-3.md) | The dense log, the window as a slice, signed sizes, and other verifiers | Current |
| [founding-in-slices](decisions/founding-in-slices.md) | Every new consortium begins in slices | Current |
| [open-batch](decisions/open-batch.md) | Storing a batch that grows | Current |
| [origins](decisions/origins.md) | The index that an endorser reads | Current |
| [slice-host](decisions/slice-host.md) | Seven cores on real files, and their cost | Current |
| [simulating-slices](decisions/simulating-slices.md) | The simulator, what it found, and what it missed | Current |
| [auditing-a-dense-log](decisions/auditing-a-dense-log.md) | What an audit of format 3 must check | Current |
| [the-owner-in-format-3](decisions/the-owner-in-format-3.md) | How a site gets the compact form, and what Chromium and Go take | Current |
| [acme-on-slices](decisions/acme-on-slices.md) | ACME orders on slices | Current |
| [native-on-slices](decisions/native-on-slices.md) | Native requests on slices | Current |
| [native-wire-in-slices](decisions/native-wire-in-slices.md) | The request API, once a door stores nothing | Current |
| [operator-around-slices](decisions/operator-around-slices.md) | The operator around the core of slices | Current |
| [reading-the-open-batch](decisions/reading-the-open-batch.md) | Reading the open batch | Current |
| [revocation-on-slices](decisions/revocation-on-slices.md) | Revoking when certificates come in seconds | How long a revocation's status lasts is superseded by [grants-in-the-window](decisions/grants-in-the-window.md) |
| [signing-beside-the-stores](decisions/signing-beside-the-stores.md) | A head is signed while the stores take its entries | Current |
| [simulating-both-doors](decisions/simulating-both-doors.md) | Both doors and the upgrade in the simulator, and one liar for it and for real processes | How ACME is simulated is superseded by [one-simulator](decisions/one-simulator.md) |
| [the-switch](decisions/the-switch.md) | The switch to slices | Current |
| [the-first-batch-lingers](decisions/the-first-batch-lingers.md) | Held requests enter an overdue batch, within the bound on CAA checks | Current |
| [upgrade-to-slices](decisions/upgrade-to-slices.md) | Moving a running consortium to slices | Current |
| [yesterdays-verdict](decisions/yesterdays-verdict.md) | What an upgrade does not judge again | Current |
| [versioned-rules](decisions/versioned-rules.md) | Changing the rules by which a slice is applied | Current |
| [endings-in-slices](decisions/endings-in-slices.md) | Key changes and deactivations as items of slices | Current |
| [grants-in-the-window](decisions/grants-in-the-window.md) | A batch's window covers the revocations that it granted | Current |
| [mending-until-expiry](decisions/mending-until-expiry.md) | An order that has an entry is mended until it expires | Current |

## Scale and adoption

| Entry | About | State |
|---|---|---|
| [a-cheaper-lab](decisions/a-cheaper-lab.md) | A cheaper lab, and one that knows when it is late | Current |
| [a-door-in-a-burst](decisions/a-door-in-a-burst.md) | A door in a burst, and past its limit | Its fall past the limit is cured by [one-forecast](decisions/one-forecast.md) |
| [one-forecast](decisions/one-forecast.md) | A door takes only the orders that it can finish | Current |
| [one-record](decisions/one-record.md) | One record for a finalized order | Current |
| [a-lease-on-the-accounts](superseded/a-lease-on-the-accounts.md) | A lease on the accounts | Superseded by [accounts-from-the-log](decisions/accounts-from-the-log.md) |
| [choosing-a-source](decisions/choosing-a-source.md) | One way to choose a source | Current |
| [dns-persist](decisions/dns-persist.md) | dns-persist-01 | Current |
| [heirs](decisions/heirs.md) | Who mends a dead door's order | Current, and extended by [mending-until-expiry](decisions/mending-until-expiry.md) |
| [large-batches-in-the-log](decisions/large-batches-in-the-log.md) | Proofs, names and evidence in batches of millions | Current |
| [limits-and-customers](decisions/limits-and-customers.md) | Limits as rows, customers, and one URL | Current |
| [native-overload](decisions/native-overload.md) | Finishing first in a native overload | Current |
| [orders-in-a-map](decisions/orders-in-a-map.md) | Orders in an ordered map, shrunk to what the log lacks | Current |
| [ordinary-certificates](decisions/ordinary-certificates.md) | A certificate that every visitor accepts | Current |
| [readers-at-1500-a-second](decisions/readers-at-1500-a-second.md) | Readers at 1,500 entries a second | Current |
| [refusals](decisions/refusals.md) | Refusing a domain or an account | Current |
| [reissue-figures](decisions/reissue-figures.md) | Measuring a reissue | Current |
| [renewing-many-sites](decisions/renewing-many-sites.md) | Renewing many sites | Current |
| [requests-index-in-segments](decisions/requests-index-in-segments.md) | Requests are found through segments, and Pebble is only for orders | Current |
| [seconds-under-load](decisions/seconds-under-load.md) | Seconds under load, and what a parcel costs | Current |
| [finding-entries](decisions/finding-entries.md) | An incident starts from a condition | Current |
| [stolen-keys](decisions/stolen-keys.md) | A stolen key is one command | Current |
| [telling-a-monitor](decisions/telling-a-monitor.md) | Telling a monitor | Current |
| [the-last-day](decisions/the-last-day.md) | The last day, on the status page | Current |
| [validation-at-scale](decisions/validation-at-scale.md) | Validation at 1,900 and 8,000 orders a second | Current |
| [what-an-order-costs-its-door](decisions/what-an-order-costs-its-door.md) | What an order costs its door | Current |
| [final-figures](decisions/final-figures.md) | The final figures | Current |
| [one-limiter](decisions/one-limiter.md) | One limiter | Current |
| [the-simulators-cost](decisions/the-simulators-cost.md) | The simulator's cost | Current |
| [where-cpu-and-memory-go](decisions/where-cpu-and-memory-go.md) | Where an operator's CPU and memory go | Current |
| [one-url-at-full-size](decisions/one-url-at-full-size.md) | One URL at full size | Current |

## Amendments and revocation

| Entry | About | State |
|---|---|---|
| [amendments](decisions/amendments.md) | Changing the operators while they run | Its rule on pledged keys is superseded by [handover](decisions/handover.md) |
| [handover](decisions/handover.md) | A handover that always ends | Current |
| [following-amendments](decisions/following-amendments.md) | How a reader follows amendments | Current |
| [revocation](decisions/revocation.md) | Deciding revocations | Control of names through ACME is superseded by [revoking-by-authorization](decisions/revoking-by-authorization.md) |
| [revoking-by-authorization](decisions/revoking-by-authorization.md) | Revoking with ACME authorizations alone | Current |
| [revocation-lists](decisions/revocation-lists.md) | Getting revocations to every reader | What stays in memory is superseded by [revocation-room](decisions/revocation-room.md) |
| [revocation-room](decisions/revocation-room.md) | Who may use up the revocation lists | Its pools are superseded by [rations](decisions/rations.md) and [the-last-of-a-share](decisions/the-last-of-a-share.md) |
| [a-key-in-an-agent](decisions/a-key-in-an-agent.md) | The cosigning key behind an ssh-agent | Current |
| [retired-keys](decisions/retired-keys.md) | What retired keys still count for | Current |
| [what-a-listed-key-keeps](decisions/what-a-listed-key-keeps.md) | What a listed key keeps | Current |

## Load

| Entry | About | State |
|---|---|---|
| [the-line](decisions/the-line.md) | Promise little, and let the rest wait | Its room for challenges is superseded by [review-of-the-line-and-accounts](reviews/review-of-the-line-and-accounts.md), and its open questions by the next two entries |
| [one-silent-request](superseded/one-silent-request.md) | Why good requests were rejected beside a silent one | Superseded by [the switch](decisions/the-switch.md) |
| [a-close-that-waits](superseded/a-close-that-waits.md) | A close that waits for the fifth validator | Superseded by [the switch](decisions/the-switch.md) |
| [receipts-after-verdicts](superseded/receipts-after-verdicts.md) | A native receipt that waits for five yeses | Superseded by [the switch](decisions/the-switch.md) |
| [sure-yeses](superseded/sure-yeses.md) | Which yeses a receipt may rest on | Superseded by [the switch](decisions/the-switch.md) |
| [one-budget-for-a-close](superseded/one-budget-for-a-close.md) | Reporting only with a quorum, and waiting from one budget | Superseded by [the switch](decisions/the-switch.md) |
| [two-seeds-that-fail](superseded/two-seeds-that-fail.md) | Where the simulator asks for more than is promised | Superseded by [the switch](decisions/the-switch.md) |
| [sockets-by-standing](decisions/sockets-by-standing.md) | Keeping a flood of silent sites from stopping everyone | Current |
| [a-door-on-a-full-machine](decisions/a-door-on-a-full-machine.md) | A mutex that set the pace, and new connections that cut off new ones | Current |
| [convoys](decisions/convoys.md) | One socket for all the names behind a firewall | Current |
| [signing-on-a-slow-disk](decisions/signing-on-a-slow-disk.md) | What need not wait for a sync | Current |
| [open-files](decisions/open-files.md) | Why operators ran out of files, and how they are shared | Current |
| [dealt-signatures](decisions/dealt-signatures.md) | Why overload cost more CPU for each request | Current |
| [admission](superseded/admission.md) | Promising what a measured rate allows | Superseded by [the-line](decisions/the-line.md) |
| [overload](decisions/overload.md) | Work that grew the further behind an operator was | Its configured rate is superseded by [the-line](decisions/the-line.md) |
| [scouts](decisions/scouts.md) | Three operators check first | Current |
| [listener-budget](decisions/listener-budget.md) | One budget of memory for each listener | Its charges are superseded by [memory-for-strangers](decisions/memory-for-strangers.md) |
| [memory-for-strangers](decisions/memory-for-strangers.md) | What a site, a reader or a source can make a node hold | Current |
| [disk-budget](decisions/disk-budget.md) | Making the limits fit the disk | Shedding old outcomes is superseded by [review-of-late-changes](reviews/review-of-late-changes.md), and its charges by the next entry |
| [rations](decisions/rations.md) | One cost for a request, charged to its source and its door | In part superseded by the next two |
| [thin-lists](superseded/thin-lists.md) | Keeping liars' junk off the disk, with no change to the tally | Superseded by [the switch](decisions/the-switch.md) |
| [the-last-of-a-share](decisions/the-last-of-a-share.md) | Revocations that always fit, and who gets the end of a door's share | Current |
| [outcome-archive](decisions/outcome-archive.md) | Keeping outcomes for a week | What a flood leaves is superseded by [disk-budget](decisions/disk-budget.md) |
| [an-overload-that-ends](decisions/an-overload-that-ends.md) | An overload keeps the rate, and ends with its cause | Current |
| [refusing-in-words](decisions/refusing-in-words.md) | An overload is refused in words, and only a flood at the port | Current |
| [overload-at-full-size](decisions/overload-at-full-size.md) | Overload on separate machines | Current |

## Validation

| Entry | About | State |
|---|---|---|
| [validation-scheduling](decisions/validation-scheduling.md) | Keeping failures away from good requests | Its short time-outs are superseded by [admission](superseded/admission.md) and [the-line](decisions/the-line.md) |
| [trusting-the-resolver](decisions/trusting-the-resolver.md) | What an operator believes of its resolver and network | Its trust in DNSSEC is superseded by [bug-resolver-back-without-dnssec](bugs/validation/resolver-back-without-dnssec.md) |
| [reference-hosts](decisions/reference-hosts.md) | Telling an operator's own firewall from a site's | Current |
| [names-and-keys](decisions/names-and-keys.md) | Weak keys, the suffix list and `accounturi` | Current |
| [odd-sites](decisions/odd-sites.md) | Sites that a browser reaches and Go does not | Current |
| [validation-cost](decisions/validation-cost.md) | `http.Transport` against a lean fetch | Current |
| [validation-plumbing](decisions/validation-plumbing.md) | Our own DNS and HTTP code, against libraries | Current |
| [one-check-in-several-turns](decisions/one-check-in-several-turns.md) | One check that waits in several doors' turns | Current |
| [faults-of-a-fleet](decisions/faults-of-a-fleet.md) | Rare faults in an order of many names | Current |
| [hosts-that-throttle](decisions/hosts-that-throttle.md) | A host that throttles slows only its own orders | Current |
| [previews](decisions/previews.md) | Only sites that linger wait for sockets | Current |

## ACME

| Entry | About | State |
|---|---|---|
| [acme](decisions/acme.md) | ACME through a front door that may lie | Its structure and accounts are superseded by [acme-rebuild](decisions/acme-rebuild.md) |
| [acme-rebuild](decisions/acme-rebuild.md) | ACME in three parts, and accounts with no agreement | Whom the door waits for is superseded by [acme-spare](decisions/acme-spare.md), and its accounts by [accounts-under-liars](decisions/accounts-under-liars.md) and [endings-in-slices](decisions/endings-in-slices.md) |
| [acme-seals](decisions/acme-seals.md) | A result that outlives its operator's disk | Current |
| [acme-passers](superseded/acme-passers.md) | No receipt for an order that cannot be issued | Superseded by [the switch](decisions/the-switch.md) |
| [a-passer-with-a-full-disk](superseded/a-passer-with-a-full-disk.md) | No receipt on the pass of an operator that cannot write | Superseded by [the switch](decisions/the-switch.md) |
| [acme-spare](decisions/acme-spare.md) | A validator to spare, and an end to every order | Current |
| [acme-overload](superseded/acme-overload.md) | Refusing new orders under overload | Superseded by [acme-line](decisions/acme-line.md) |
| [acme-line](decisions/acme-line.md) | Orders in the line | Current |
| [acme-budget](decisions/acme-budget.md) | What a front door may make others store | Current |
| [acme-past-its-limit](superseded/acme-past-its-limit.md) | Why overloaded ACME doors lose clients, and two cures that failed | Superseded by [acme-entrance](decisions/acme-entrance.md) |
| [acme-entrance](decisions/acme-entrance.md) | Letting calls in by rounds, and keeping waiting clients quiet | Its overdraft and its answers by the crowd's size are superseded by the next entry |
| [the-busiest-door](decisions/the-busiest-door.md) | Why the busiest door refused good owners, and what a waiting one costs | Current |
| [acme-scouts](decisions/acme-scouts.md) | Three operators first for challenges, while all are busy | Current |
| [accounts-under-liars](decisions/accounts-under-liars.md) | Accounts that no record can stop | How key changes and deactivations are copied is superseded by [accounts-from-the-log](decisions/accounts-from-the-log.md) |
| [waiting-crowd](decisions/waiting-crowd.md) | More waiting clients than a door has files | Its ranks for the CPU and its 20 s answers are superseded by [acme-entrance](decisions/acme-entrance.md) |
| [stock-renewals](decisions/stock-renewals.md) | A stock client's renewal must not take a site down | Current |
| [twins-for-the-orders-log](decisions/twins-for-the-orders-log.md) | A twin for each log and manifest of the orders | Current |
| [who-owes-an-order-its-certificate](decisions/who-owes-an-order-its-certificate.md) | Whoever said yes owes an ACME order its certificate | Current, and extended by [mending-until-expiry](decisions/mending-until-expiry.md) |
| [accounts-from-the-log](decisions/accounts-from-the-log.md) | Accounts from the log, their contacts, and one check that a door is up to date | Current |
| [a-restored-door-knows](decisions/a-restored-door-knows.md) | How a door notices that its disk is old | Current |
| [revocation-ends-no-order](decisions/revocation-ends-no-order.md) | Revocation ends certificates, and never orders | Current |
| [what-ordering-accounts-cost](decisions/what-ordering-accounts-cost.md) | What ordering accounts cost | Current |
| [held-polls](decisions/held-polls.md) | Held polls, and a door that crashes | Current |
| [one-name](decisions/one-name.md) | One name, and nonces that any door takes | Current |
| [order-urls-at-home](decisions/order-urls-at-home.md) | An order's URLs name its home | Current |
| [stepping-aside](decisions/stepping-aside.md) | Stepping aside | Current |
| [outside-witnesses](decisions/outside-witnesses.md) | Outside witnesses | Current |
| [a-full-disk](decisions/a-full-disk.md) | A restart and a rebuild with a full disk | Current |
| [a-sixth-passer-for-long-orders](decisions/a-sixth-passer-for-long-orders.md) | A sixth passer for long orders | Current |
| [an-operators-arithmetic](decisions/an-operators-arithmetic.md) | An operator's arithmetic | Current |
| [audit-trail](decisions/audit-trail.md) | The audit trail | Current |
| [switches](decisions/switches.md) | What is off by default, and why | Current |
| [less-code-in-the-tools](decisions/less-code-in-the-tools.md) | Less code in the commands and libraries, and why so little went | Current |
| [fewer-copies-of-a-request](decisions/fewer-copies-of-a-request.md) | Fewer copies of a request | Current |
| [halting](decisions/halting.md) | A halt | Current |
| [the-labs-cpu](decisions/the-labs-cpu.md) | The lab's CPU, again | Current |
| [cost-without-ifma](decisions/cost-without-ifma.md) | What a certificate costs on a processor without IFMA | Current |

## Workers

| Entry | About | State |
|---|---|---|
| [checking-workers](decisions/checking-workers.md) | Checking sites on other machines | Current |
| [serving-workers](decisions/serving-workers.md) | Serving clients from workers | Current |
| [operating-workers](decisions/operating-workers.md) | Saying truly what workers do | Current |
| [core-cpu](decisions/core-cpu.md) | What a core spends on each certificate | Current |
| [core-cpu-for-an-order](decisions/core-cpu-for-an-order.md) | What a core spends on an ACME order | Current |
| [what-an-order-must-cost](decisions/what-an-order-must-cost.md) | The roofline of an ACME order at a core, its bytes on disk, brief asks and huge pages | Current |

## The log and its readers

| Entry | About | State |
|---|---|---|
| [log-storage](decisions/log-storage.md) | Storing and copying the log | Current |
| [read-shares](decisions/read-shares.md) | Feeding mirrors without slowing issuance | Current |
| [audit](decisions/audit.md) | What an audit can prove | Current |
| [verifier](decisions/verifier.md) | Strict parsing, and what it costs | Current |
| [updates](decisions/updates.md) | Keeping clients current | Current |
| [browser](decisions/browser.md) | Five of seven in a browser that knows one CA | Current |
| [client](decisions/client.md) | Whom an owner's client believes, and when it asks | How it waits for a receipt is superseded by [the-line](decisions/the-line.md) |
| [one-dialer](decisions/one-dialer.md) | One Go transport for the system's roots and Lantern | Current |
| [installing-a-store](decisions/installing-a-store.md) | All of an ACME client's sites, with one command | Current |
| [renewal](decisions/renewal.md) | Renewal's files, and what survives a crash | Its handling of keys is superseded by [site-directory-rules](decisions/site-directory-rules.md) |
| [site-directory-rules](decisions/site-directory-rules.md) | What a site's directory serves, keeps and alerts of | Current |

## Operating it

| Entry | About | State |
|---|---|---|
| [operations](decisions/operations.md) | Following the runbooks by hand | Current |
| [health](decisions/health.md) | One definition of health | Current |
| [status-page](decisions/status-page.md) | The status page | How it knows who is up is superseded by [health](decisions/health.md) |
| [a-yes-said-again](superseded/a-yes-said-again.md) | The date of a yes that is said again | Superseded by [the switch](decisions/the-switch.md) |
| [flooded-lists-and-the-release](superseded/flooded-lists-and-the-release.md) | A flooded list, and an operator that has not upgraded | Superseded by [the switch](decisions/the-switch.md) |
| [upgrading-from-the-second-release](superseded/upgrading-from-the-second-release.md) | Two releases side by side, under load | Superseded by [the switch](decisions/the-switch.md) |
| [one-gate-for-answers](decisions/one-gate-for-answers.md) | One gate for answers | Its exceptions for ACME are superseded by [accounts-from-the-log](decisions/accounts-from-the-log.md) |
| [one-change-of-a-key](superseded/one-change-of-a-key.md) | Which of two changes of a key stands | Superseded by [endings-in-slices](decisions/endings-in-slices.md) |
| [who-counts-as-up](decisions/who-counts-as-up.md) | Who counts as up | Current |
| [answers-that-do-not-guess](decisions/answers-that-do-not-guess.md) | Four answers that gave a guess as a fact | Current |

## Testing

| Entry | About | State |
|---|---|---|
| [ci-time](decisions/ci-time.md) | What gates, and where CI's time goes | Current |
| [model](decisions/model.md) | The Spin model | Current |
| [simulation](superseded/simulation.md) | The deterministic simulation | Superseded by [the switch](decisions/the-switch.md) |
| [lab](decisions/lab.md) | Faults on real processes | Current |
| [lab-traffic](decisions/lab-traffic.md) | Checking every certificate of a very large run | Current |
| [hostile-traffic](decisions/hostile-traffic.md) | Hostile traffic, and how it is judged | Its ACME owners are superseded by [stock-clients-in-the-lab](decisions/stock-clients-in-the-lab.md) |
| [stock-clients-in-the-lab](decisions/stock-clients-in-the-lab.md) | Owners who give up | Current |
| [disk-faults](decisions/disk-faults.md) | Disk faults that reach every file | Current |
| [checker](decisions/checker.md) | An independent checker | Current |
| [suspicions-about-doors](reviews/suspicions-about-doors.md) | Seven suspicions, and why `worker-faults` loses requests | Current |
| [contradictions](reviews/contradictions.md) | Thirty places where the documents disagreed | Current |
| [promises-checked](reviews/promises-checked.md) | Checking the promises with all faults at once | Current |
| [promises-checked-after-the-switch](reviews/promises-checked-after-the-switch.md) | The promises of slices, checked by clients and rules of their own | Current |
| [the-last-check](reviews/the-last-check.md) | What was run after the fixes, and how it came out | Current |
| [judging-slices](decisions/judging-slices.md) | Judging a run whose certificates come before the close | Current |
| [slow-batches](decisions/slow-batches.md) | Short batches on slow operators | Experiment |
| [stories-acme](reviews/stories-acme.md) | ACME's tests across the switch to slices | Current |
| [stories-client](reviews/stories-client.md) | The client's and the owner's tests, in slices | Current |
| [stories-core](reviews/stories-core.md) | The old core's stories, replayed against slices | Current |
| [stories-lab](reviews/stories-lab.md) | What became of the lab's rules and tests | Current |
| [stories-line-and-validator](reviews/stories-line-and-validator.md) | The old core's stories: the line, the desk, the rations and the validator | Current |
| [stories-logs](reviews/stories-logs.md) | The stories of revocation and the page, on slices | Current |
| [stories-operator](reviews/stories-operator.md) | The operator's tests, replayed against slices | Current |
| [stories-upgrade](reviews/stories-upgrade.md) | What became of the tests of lanes, the tally and the upgrades | Current |
| [a-bare-quorum-in-the-simulator](decisions/a-bare-quorum-in-the-simulator.md) | A bare quorum in the simulator | Current |
| [one-simulator](decisions/one-simulator.md) | One simulator for ACME and the log | Current |
| [owners-with-one-url](decisions/owners-with-one-url.md) | Owners who have only the consortium's URL | Current |
| [the-names-dns](decisions/the-names-dns.md) | The name's DNS, and the drill with real clients | Current |
| [good-orders-that-became-invalid](decisions/good-orders-that-became-invalid.md) | Why 309 good orders became invalid in a large run | Current |

## Reviews

| Entry | About | State |
|---|---|---|
| [review](reviews/review.md) | The formats, the state machine and both doors | Current |
| [review-of-quorum-decisions](reviews/review-of-quorum-decisions.md) | Amendments, revocation and ACME | Current |
| [review-of-handover-and-limits](reviews/review-of-handover-and-limits.md) | The handover and the limits | Shedding is superseded by [review-of-late-changes](reviews/review-of-late-changes.md) |
| [review-of-the-line-and-accounts](reviews/review-of-the-line-and-accounts.md) | The line, ACME orders and accounts | Current |
| [review-of-workers](reviews/review-of-workers.md) | The workers | Shedding, and the credential's links, are superseded by [review-of-late-changes](reviews/review-of-late-changes.md) |
| [review-of-late-changes](reviews/review-of-late-changes.md) | Late answers, caches and shortcuts; why nothing is shed | Current |
| [review-of-the-entrance-and-scouts](reviews/review-of-the-entrance-and-scouts.md) | The entrance, scouts for challenges, and checks at workers | Current |
| [review-of-the-rations](reviews/review-of-the-rations.md) | Where a ration refused honest work, and two drills that failed now and then | Current |
| [review-of-orders-and-sockets](reviews/review-of-orders-and-sockets.md) | Stored orders, the close that waits, and the sockets' marks | Current |
| [review-of-slices](reviews/review-of-slices.md) | The core that issues in slices, and its stores | Current |
| [review-of-the-replaced-tests](reviews/review-of-the-replaced-tests.md) | Which tests the switch made weaker, and which are strict again | Current |
| [review-of-the-operators-fixes](reviews/review-of-the-operators-fixes.md) | Key changes, revoking against CAA, and the checks' fixes | Current |
| [review-of-the-readers-fixes](reviews/review-of-the-readers-fixes.md) | The owner's commands, mirrors, the status page, and whether a test got weaker | Current |
| [review-of-the-switch](reviews/review-of-the-switch.md) | A second reading of the switch to slices | Current |
| [review-of-the-upgrade](reviews/review-of-the-upgrade.md) | The pledges, held requests and their liars | Current |
| [orders-and-stores-at-scale](reviews/orders-and-stores-at-scale.md) | Review: the orders' store, the accounts' lease and the requests' index | Current |
| [promises-checked-after-scaling](reviews/promises-checked-after-scaling.md) | The promises, checked after the work on scale | Current |
| [review-of-heirs-and-faster-slices](reviews/review-of-heirs-and-faster-slices.md) | Review of heirs and faster slices | Current |
| [review-of-limits-and-stolen-keys](reviews/review-of-limits-and-stolen-keys.md) | Review of the door's limits, and of stolen keys | Current |
| [review-of-who-gets-a-yes](reviews/review-of-who-gets-a-yes.md) | Review of who gets a yes, after the work on scale | Current |
| [review-of-versioned-rules](reviews/review-of-versioned-rules.md) | Review of the versioned rules, and of the upgrade on real processes | Current |
| [the-main-job-after-ordering-accounts](reviews/the-main-job-after-ordering-accounts.md) | The main job and the old bugs, after accounts moved into the log | Current |
| [tests-changed-for-scale](reviews/tests-changed-for-scale.md) | Are the tests as strict as at 57a8f0d8? | Current |
| [validation-and-the-proxy-read](reviews/validation-and-the-proxy-read.md) | The validator's changes and the proxy, read | Current |
| [adoption-from-the-manual](reviews/adoption-from-the-manual.md) | Adoption, from the manual alone | Current |
| [old-bugs-tried-on-the-new-core](reviews/old-bugs-tried-on-the-new-core.md) | The old bugs, tried on the new core | Current |
| [review-of-ended-waits](reviews/review-of-ended-waits.md) | Review of two waits that now end | Current |
| [review-of-one-limiter](reviews/review-of-one-limiter.md) | A review of the one limiter | Current |
| [review-of-renouncing-and-numbered-searches](reviews/review-of-renouncing-and-numbered-searches.md) | Review of renouncing, and of numbered searches | Current |
| [review-of-the-search-and-the-ordinary-certificate](reviews/review-of-the-search-and-the-ordinary-certificate.md) | Review of the search for the newest slice, and of the ordinary certificate | Current |
| [tests-changed-at-the-end](reviews/tests-changed-at-the-end.md) | Are the tests as strict as at aa407d50? | Current |
| [tests-changed-for-the-last-fixes](reviews/tests-changed-for-the-last-fixes.md) | Are the tests as strict as at 3ac91a1a? | Current |
| [limits-tried-again](reviews/limits-tried-again.md) | The documented limits, looked at again | Current |
| [leads-left](reviews/leads-left.md) | Suspicions that are not traced, and what is not tried | Current |
| [review-of-the-stores-fixes](reviews/review-of-the-stores-fixes.md) | A second reading of the stores' fixes | Current |
| [review-of-accounts-in-the-log](reviews/review-of-accounts-in-the-log.md) | Accounts in the log | Current |
| [review-of-restored-doors](reviews/review-of-restored-doors.md) | Restored doors, and revocations that end no order | Current |
| [review-of-one-name-and-bulk-grants](reviews/review-of-one-name-and-bulk-grants.md) | Bulk grants, the last wrong answers, repeats, and the accounts in Pebble | Current |
| [one-url-tried](reviews/one-url-tried.md) | The promises of one URL, tried | Current |
| [review-of-the-forecast-and-new-commands](reviews/review-of-the-forecast-and-new-commands.md) | The forecast, throttling hosts, the agent, `find` and whole stores, from outside | Current |
| [an-incident-rehearsed](reviews/an-incident-rehearsed.md) | An incident rehearsed | Current |
| [review-of-half-the-cost](reviews/review-of-half-the-cost.md) | The changes for half the cost, read again | Current |
| [the-old-bugs-at-a81975a7](reviews/the-old-bugs-at-a81975a7.md) | The 158 scripts that have shown a bug, at a81975a7 | Current |
| [closing-the-names-port](reviews/closing-the-names-port.md) | The closing of the name's port in an overload, read and tried | Current |
| [the-cheaper-mechanisms-on-real-processes](reviews/the-cheaper-mechanisms-on-real-processes.md) | The cheaper mechanisms, tried on real processes | Current |
| [review-of-the-ceilings-and-late-changes](reviews/review-of-the-ceilings-and-late-changes.md) | Two readings of the lifted ceilings, and of the last changes | Current |
| [promises-checked-through-one-name](reviews/promises-checked-through-one-name.md) | The last check of every promise, through the one name | Current |
| [review-of-the-last-changes](reviews/review-of-the-last-changes.md) | A second reading of the last changes | Current |
| [the-known-bugs-of-dae14858](reviews/the-known-bugs-of-dae14858.md) | What became of the known bugs of release 0.6.0 | Current |
| [two-loosened-rules-and-a-drill](reviews/two-loosened-rules-and-a-drill.md) | Two loosened rules of the checker, and a drill | Current |
| [other-verifiers](reviews/other-verifiers.md) | BoringSSL and OpenSSL at draft 9 | Current |
| [a-newcomer-follows-the-readme](reviews/a-newcomer-follows-the-readme.md) | The README, the architecture and the manual, tried by a newcomer | Current |

## Speed

| Entry | About | State |
|---|---|---|
| [baseline](superseded/baseline.md) | The first full-size figures | Superseded by [measuring-format-2](superseded/measuring-format-2.md) |
| [cpu](superseded/cpu.md) | CPU for each certificate | Superseded by [the switch](decisions/the-switch.md) |
| [cheaper-checks](decisions/cheaper-checks.md) | Making each check cheaper | Refusing early is superseded by [the-line](decisions/the-line.md) |
| [cpu-second-round](superseded/cpu-second-round.md) | CPU for each certificate, in format 2 | Superseded by [the switch](decisions/the-switch.md) |
| [measuring-format-2](superseded/measuring-format-2.md) | Format 2 on separate machines | Superseded by [measuring-the-line-and-workers](decisions/measuring-the-line-and-workers.md) |
| [measuring-the-line-and-workers](decisions/measuring-the-line-and-workers.md) | The line and the workers on separate machines, and two seeds that failed | Most figures are superseded by [measuring-the-entrance](superseded/measuring-the-entrance.md) |
| [measuring-the-entrance](superseded/measuring-the-entrance.md) | The runs behind [the figures before slices](superseded/figures-before-slices.md) | Superseded |
| [figures-before-slices](superseded/figures-before-slices.md) | The last figures of the core before slices | Superseded |
| [figures-of-earlier-loads](superseded/figures-of-earlier-loads.md) | The figures of `seconds` with two dead, and of 250,000 in a batch | Superseded |
| [what-slices-cost](decisions/what-slices-cost.md) | Where an overload's CPU and turns went, and the runs behind [Performance](../docs/design/performance.md) | Current |
| [intermittent-failures](decisions/intermittent-failures.md) | An acknowledgement with no receipt, a taken port, a batch that was not full, and a door that starved the close | Current |
| [half-the-cost](decisions/half-the-cost.md) | Half the cost of a certificate: the first half of the work | Current |
| [lifting-the-ceilings](decisions/lifting-the-ceilings.md) | Lifting the ceilings | Current |
| [where-the-time-goes](decisions/where-the-time-goes.md) | Where the time goes | Current |
| [the-rate-with-two-out](decisions/the-rate-with-two-out.md) | Why the rate fell with two operators out, and the last release on the same machines | Current |
| [squaring-by-transforms](decisions/squaring-by-transforms.md) | The test of RSA keys without AVX-512; profile-guided builds | Current |
| [a-restart-at-full-load](decisions/a-restart-at-full-load.md) | A restart at full load | Current |
| [the-other-interfaces](decisions/the-other-interfaces.md) | The native API, downloads, renewal information and mirrors, timed | Current |
