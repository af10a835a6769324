# The journal

Each entry below is one design decision: the problem, the options with their numbers, and what failed. Entries are not rewritten, so figures and "the release" are those of their day.
Where only a part is superseded, the rest is current. The [manual](../README.md#documentation) describes today's product, and [experiments](experiments/) has the code of rivals that lost.
Holds, lanes, reports, the tally and late answers are superseded by [the switch](the-switch.md), wherever an entry has them.

## Bugs

Each file named `bug-*.md` is one bug: who found it, how it showed, its cause, the fix, its test and what the fix cost. Those that are open are in the
[known issues](../README.md#known-issues).

## The protocol

| Entry | About | State |
|---|---|---|
| [threshold-signature](threshold-signature.md) | A list of ML-DSA signatures, against threshold BLS | Current |
| [agreement](agreement.md) | Our own agreement core, against CometBFT | Current |
| [lanes](lanes.md) | How seven operators come to have the same requests | Current |
| [close](close.md) | Building the batch at the close, or as verdicts arrive | Current |
| [timeouts](timeouts.md) | How long to wait for a leader | Current |
| [parcel-size](parcel-size.md) | How long a parcel waits | Current |
| [entry-order](entry-order.md) | The order of entries, against compression | Current |
| [stranded-entries](stranded-entries.md) | An entry whose validator never signs | Current |
| [recovery](recovery.md) | One mechanism for lost messages, restarts and lost disks | Current |
| [restart](restart.md) | A start that does not read its old files | Current |
| [node-parts](node-parts.md) | Splitting the node, and effects as data | Current |
| [format-2](format-2.md) | Moving a running log to a new format | Current |

## Slices

| Entry | About | State |
|---|---|---|
| [slices](slices.md) | The core that issues in slices: its shape and its waits | Current |
| [applying-a-slice](applying-a-slice.md) | What agreement must remember, and what endorsers answer for | Current |
| [slice-sealing](slice-sealing.md) | When a door seals, and packs again | Current |
| [something-to-order](something-to-order.md) | When empty slices are made | Current |
| [slice-timing](slice-timing.md) | Timers, timeouts and syncs | Current |
| [slice-signatures](slice-signatures.md) | Spreading signatures, and which heads are kept | Current |
| [slice-catch-up](slice-catch-up.md) | Replaying slices, and leaping over batches | Current |
| [copying-requests-after-a-leap](copying-requests-after-a-leap.md) | How an operator gets, and checks, the requests of the entries that it leapt over | Current |
| [format-3](format-3.md) | The dense log, the window as a slice, signed sizes, and other verifiers | Current |
| [open-batch](open-batch.md) | Storing a batch that grows | Current |
| [origins](origins.md) | The index that an endorser reads | Current |
| [slice-host](slice-host.md) | Seven cores on real files, and their cost | Current |
| [simulating-slices](simulating-slices.md) | The simulator, what it found, and what it missed | Current |
| [auditing-a-dense-log](auditing-a-dense-log.md) | What an audit of format 3 must check | Current |
| [the-owner-in-format-3](the-owner-in-format-3.md) | How a site gets the compact form, and what Chromium and Go take | Current |
| [acme-on-slices](acme-on-slices.md) | ACME orders on slices | Current |
| [native-on-slices](native-on-slices.md) | Native requests on slices | Current |
| [native-wire-in-slices](native-wire-in-slices.md) | The request API, once a door stores nothing | Current |
| [operator-around-slices](operator-around-slices.md) | The operator around the core of slices | Current |
| [reading-the-open-batch](reading-the-open-batch.md) | Reading the open batch | Current |
| [revocation-on-slices](revocation-on-slices.md) | Revoking when certificates come in seconds | Current |
| [signing-beside-the-stores](signing-beside-the-stores.md) | A head is signed while the stores take its entries | Current |
| [simulating-both-doors](simulating-both-doors.md) | Both doors and the upgrade in the simulator, and one liar for it and for real processes | Current |
| [the-switch](the-switch.md) | The switch to slices | Current |
| [upgrade-to-slices](upgrade-to-slices.md) | Moving a running consortium to slices | Current |

## Amendments and revocation

| Entry | About | State |
|---|---|---|
| [amendments](amendments.md) | Changing the operators while they run | Its rule on pledged keys is superseded by [handover](handover.md) |
| [handover](handover.md) | A handover that always ends | Current |
| [following-amendments](following-amendments.md) | How a reader follows amendments | Current |
| [revocation](revocation.md) | Deciding revocations | Control of names through ACME is superseded by [revoking-by-authorization](revoking-by-authorization.md) |
| [revoking-by-authorization](revoking-by-authorization.md) | Revoking with ACME authorizations alone | Current |
| [revocation-lists](revocation-lists.md) | Getting revocations to every reader | What stays in memory is superseded by [revocation-room](revocation-room.md) |
| [revocation-room](revocation-room.md) | Who may use up the revocation lists | Its pools are superseded by [rations](rations.md) and [the-last-of-a-share](the-last-of-a-share.md) |

## Load

| Entry | About | State |
|---|---|---|
| [the-line](the-line.md) | Promise little, and let the rest wait | Its room for challenges is superseded by [review-of-the-line-and-accounts](review-of-the-line-and-accounts.md), and its open questions by the next two entries |
| [one-silent-request](one-silent-request.md) | Why good requests were rejected beside a silent one | Current |
| [a-close-that-waits](a-close-that-waits.md) | A close that waits for the fifth validator | Its timers are superseded by [one-budget-for-a-close](one-budget-for-a-close.md) |
| [receipts-after-verdicts](receipts-after-verdicts.md) | A native receipt that waits for five yeses | Current |
| [sure-yeses](sure-yeses.md) | Which yeses a receipt may rest on | Current |
| [one-budget-for-a-close](one-budget-for-a-close.md) | Reporting only with a quorum, and waiting from one budget | Current |
| [two-seeds-that-fail](two-seeds-that-fail.md) | Where the simulator asks for more than is promised | Open |
| [sockets-by-standing](sockets-by-standing.md) | Keeping a flood of silent sites from stopping everyone | Current |
| [a-door-on-a-full-machine](a-door-on-a-full-machine.md) | A mutex that set the pace, and new connections that cut off new ones | Current |
| [convoys](convoys.md) | One socket for all the names behind a firewall | Current |
| [signing-on-a-slow-disk](signing-on-a-slow-disk.md) | What need not wait for a sync | Current |
| [open-files](open-files.md) | Why operators ran out of files, and how they are shared | Current |
| [dealt-signatures](dealt-signatures.md) | Why overload cost more CPU for each request | Current |
| [admission](admission.md) | Promising what a measured rate allows | Superseded by [the-line](the-line.md) |
| [overload](overload.md) | Work that grew the further behind an operator was | Its configured rate is superseded by [the-line](the-line.md) |
| [scouts](scouts.md) | Three operators check first | Current |
| [listener-budget](listener-budget.md) | One budget of memory for each listener | Its charges are superseded by [memory-for-strangers](memory-for-strangers.md) |
| [memory-for-strangers](memory-for-strangers.md) | What a site, a reader or a source can make a node hold | Current |
| [disk-budget](disk-budget.md) | Making the limits fit the disk | Shedding old outcomes is superseded by [review-of-late-changes](review-of-late-changes.md), and its charges by the next entry |
| [rations](rations.md) | One cost for a request, charged to its source and its door | In part superseded by the next two |
| [thin-lists](thin-lists.md) | Keeping liars' junk off the disk, with no change to the tally | Current |
| [the-last-of-a-share](the-last-of-a-share.md) | Revocations that always fit, and who gets the end of a door's share | Current |
| [outcome-archive](outcome-archive.md) | Keeping outcomes for a week | What a flood leaves is superseded by [disk-budget](disk-budget.md) |

## Validation

| Entry | About | State |
|---|---|---|
| [validation-scheduling](validation-scheduling.md) | Keeping failures away from good requests | Its short time-outs are superseded by [admission](admission.md) and [the-line](the-line.md) |
| [trusting-the-resolver](trusting-the-resolver.md) | What an operator believes of its resolver and network | Its trust in DNSSEC is superseded by [bug-resolver-back-without-dnssec](bug-resolver-back-without-dnssec.md) |
| [reference-hosts](reference-hosts.md) | Telling an operator's own firewall from a site's | Current |
| [names-and-keys](names-and-keys.md) | Weak keys, the suffix list and `accounturi` | Current |
| [odd-sites](odd-sites.md) | Sites that a browser reaches and Go does not | Current |
| [validation-cost](validation-cost.md) | `http.Transport` against a lean fetch | Current |
| [validation-plumbing](validation-plumbing.md) | Our own DNS and HTTP code, against libraries | Current |

## ACME

| Entry | About | State |
|---|---|---|
| [acme](acme.md) | ACME through a front door that may lie | Its structure and accounts are superseded by [acme-rebuild](acme-rebuild.md) |
| [acme-rebuild](acme-rebuild.md) | ACME in three parts, and accounts with no agreement | Whom the door waits for, and how accounts are copied, are superseded by [acme-spare](acme-spare.md) and [accounts-under-liars](accounts-under-liars.md) |
| [acme-seals](acme-seals.md) | A result that outlives its operator's disk | Current |
| [acme-passers](acme-passers.md) | No receipt for an order that cannot be issued | Its pings during a challenge are superseded by [acme-spare](acme-spare.md) |
| [a-passer-with-a-full-disk](a-passer-with-a-full-disk.md) | No receipt on the pass of an operator that cannot write | Current |
| [acme-spare](acme-spare.md) | A validator to spare, and an end to every order | Current |
| [acme-overload](acme-overload.md) | Refusing new orders under overload | Superseded by [acme-line](acme-line.md) |
| [acme-line](acme-line.md) | Orders in the line | Current |
| [acme-budget](acme-budget.md) | What a front door may make others store | Current |
| [acme-past-its-limit](acme-past-its-limit.md) | Why overloaded ACME doors lose clients, and two cures that failed | Superseded by [acme-entrance](acme-entrance.md) |
| [acme-entrance](acme-entrance.md) | Letting calls in by rounds, and keeping waiting clients quiet | Its overdraft and its answers by the crowd's size are superseded by the next entry |
| [the-busiest-door](the-busiest-door.md) | Why the busiest door refused good owners, and what a waiting one costs | Current |
| [acme-scouts](acme-scouts.md) | Three operators first for challenges, while all are busy | Current |
| [accounts-under-liars](accounts-under-liars.md) | Accounts that no record can stop | Current |
| [waiting-crowd](waiting-crowd.md) | More waiting clients than a door has files | Its ranks for the CPU and its 20 s answers are superseded by [acme-entrance](acme-entrance.md) |
| [stock-renewals](stock-renewals.md) | A stock client's renewal must not take a site down | Current |

## Workers

| Entry | About | State |
|---|---|---|
| [checking-workers](checking-workers.md) | Checking sites on other machines | Current |
| [serving-workers](serving-workers.md) | Serving clients from workers | Current |
| [operating-workers](operating-workers.md) | Saying truly what workers do | Current |
| [core-cpu](core-cpu.md) | What a core spends on each certificate | Current |
| [core-cpu-for-an-order](core-cpu-for-an-order.md) | What a core spends on an ACME order | Current |
| [what-an-order-must-cost](what-an-order-must-cost.md) | The roofline of an ACME order at a core, its bytes on disk, brief asks and huge pages | Current |

## The log and its readers

| Entry | About | State |
|---|---|---|
| [log-storage](log-storage.md) | Storing and copying the log | Current |
| [read-shares](read-shares.md) | Feeding mirrors without slowing issuance | Current |
| [audit](audit.md) | What an audit can prove | Current |
| [verifier](verifier.md) | Strict parsing, and what it costs | Current |
| [updates](updates.md) | Keeping clients current | Current |
| [browser](browser.md) | Five of seven in a browser that knows one CA | Current |
| [client](client.md) | Whom an owner's client believes, and when it asks | How it waits for a receipt is superseded by [the-line](the-line.md) |
| [renewal](renewal.md) | Renewal's files, and what survives a crash | Its handling of keys is superseded by [site-directory-rules](site-directory-rules.md) |
| [site-directory-rules](site-directory-rules.md) | What a site's directory serves, keeps and alerts of | Current |

## Operating it

| Entry | About | State |
|---|---|---|
| [operations](operations.md) | Following the runbooks by hand | Current |
| [health](health.md) | One definition of health | Current |
| [status-page](status-page.md) | The status page | How it knows who is up is superseded by [health](health.md) |
| [a-yes-said-again](a-yes-said-again.md) | The date of a yes that is said again | Current |
| [flooded-lists-and-the-release](flooded-lists-and-the-release.md) | A flooded list, and an operator that has not upgraded | Open |
| [upgrading-from-the-second-release](upgrading-from-the-second-release.md) | Two releases side by side, under load | Current |

## Testing

| Entry | About | State |
|---|---|---|
| [ci-time](ci-time.md) | What gates, and where CI's time goes | Current |
| [model](model.md) | The Spin model | Current |
| [simulation](simulation.md) | The deterministic simulation | Current |
| [lab](lab.md) | Faults on real processes | Current |
| [lab-traffic](lab-traffic.md) | Checking every certificate of a very large run | Current |
| [hostile-traffic](hostile-traffic.md) | Hostile traffic, and how it is judged | Its ACME owners are superseded by [stock-clients-in-the-lab](stock-clients-in-the-lab.md) |
| [stock-clients-in-the-lab](stock-clients-in-the-lab.md) | Owners who give up | Current |
| [disk-faults](disk-faults.md) | Disk faults that reach every file | Current |
| [checker](checker.md) | An independent checker | Current |
| [suspicions-about-doors](suspicions-about-doors.md) | Seven suspicions, and why `worker-faults` loses requests | Current |
| [contradictions](contradictions.md) | Thirty places where the documents disagreed | Current |
| [promises-checked](promises-checked.md) | Checking the promises with all faults at once | Current |
| [promises-checked-after-the-switch](promises-checked-after-the-switch.md) | The promises of slices, checked by clients and rules of their own | Current |
| [the-last-check](the-last-check.md) | What was run after the fixes, and how it came out | Current |
| [judging-slices](judging-slices.md) | Judging a run whose certificates come before the close | Current |
| [slow-batches](slow-batches.md) | Short batches on slow operators | Experiment |
| [stories-acme](stories-acme.md) | ACME's tests across the switch to slices | Current |
| [stories-client](stories-client.md) | The client's and the owner's tests, in slices | Current |
| [stories-core](stories-core.md) | The old core's stories, replayed against slices | Current |
| [stories-lab](stories-lab.md) | What became of the lab's rules and tests | Current |
| [stories-line-and-validator](stories-line-and-validator.md) | The old core's stories: the line, the desk, the rations and the validator | Current |
| [stories-logs](stories-logs.md) | The stories of revocation and the page, on slices | Current |
| [stories-operator](stories-operator.md) | The operator's tests, replayed against slices | Current |
| [stories-upgrade](stories-upgrade.md) | What became of the tests of lanes, the tally and the upgrades | Current |

## Reviews

| Entry | About | State |
|---|---|---|
| [review](review.md) | The formats, the state machine and both doors | Current |
| [review-of-quorum-decisions](review-of-quorum-decisions.md) | Amendments, revocation and ACME | Current |
| [review-of-handover-and-limits](review-of-handover-and-limits.md) | The handover and the limits | Shedding is superseded by [review-of-late-changes](review-of-late-changes.md) |
| [review-of-the-line-and-accounts](review-of-the-line-and-accounts.md) | The line, ACME orders and accounts | Current |
| [review-of-workers](review-of-workers.md) | The workers | Shedding, and the credential's links, are superseded by [review-of-late-changes](review-of-late-changes.md) |
| [review-of-late-changes](review-of-late-changes.md) | Late answers, caches and shortcuts; why nothing is shed | Current |
| [review-of-the-entrance-and-scouts](review-of-the-entrance-and-scouts.md) | The entrance, scouts for challenges, and checks at workers | Current |
| [review-of-the-rations](review-of-the-rations.md) | Where a ration refused honest work, and two drills that failed now and then | Current |
| [review-of-orders-and-sockets](review-of-orders-and-sockets.md) | Stored orders, the close that waits, and the sockets' marks | Current |
| [review-of-slices](review-of-slices.md) | The core that issues in slices, and its stores | Current |
| [review-of-the-replaced-tests](review-of-the-replaced-tests.md) | Which tests the switch made weaker, and which are strict again | Current |
| [review-of-the-operators-fixes](review-of-the-operators-fixes.md) | Key changes, revoking against CAA, and the checks' fixes | Current |
| [review-of-the-readers-fixes](review-of-the-readers-fixes.md) | The owner's commands, mirrors, the status page, and whether a test got weaker | Current |
| [review-of-the-switch](review-of-the-switch.md) | A second reading of the switch to slices | Current |
| [review-of-the-upgrade](review-of-the-upgrade.md) | The pledges, held requests and their liars | Current |

## Speed

| Entry | About | State |
|---|---|---|
| [baseline](baseline.md) | The first full-size figures | Superseded by [measuring-format-2](measuring-format-2.md) |
| [cpu](cpu.md) | CPU for each certificate | Its figures are superseded by [cpu-second-round](cpu-second-round.md) |
| [cheaper-checks](cheaper-checks.md) | Making each check cheaper | Refusing early is superseded by [the-line](the-line.md) |
| [cpu-second-round](cpu-second-round.md) | CPU for each certificate, in format 2 | Current |
| [measuring-format-2](measuring-format-2.md) | Format 2 on separate machines | Superseded by [measuring-the-line-and-workers](measuring-the-line-and-workers.md) |
| [measuring-the-line-and-workers](measuring-the-line-and-workers.md) | The line and the workers on separate machines, and two seeds that failed | Most figures are superseded by [measuring-the-entrance](measuring-the-entrance.md) |
| [measuring-the-entrance](measuring-the-entrance.md) | The runs behind [the figures before slices](figures-before-slices.md) | Superseded |
| [figures-before-slices](figures-before-slices.md) | The last figures of the core before slices | Superseded |
| [what-slices-cost](what-slices-cost.md) | Where an overload's CPU and turns went, and the runs behind [Performance](../docs/performance.md) | Current |
| [intermittent-failures](intermittent-failures.md) | An acknowledgement with no receipt, a taken port, a batch that was not full, and a door that starved the close | Current |
