# Promising only what can be validated

[overload.md](../decisions/overload.md) and [validation-scheduling.md](../decisions/validation-scheduling.md) tell how the first release met too much work: it shortened
its time-outs, and held requests up to a configured rate. This is why both went.

**How we knew.** On traffic like a real CA's, sound sites were acknowledged and then rejected. Two scenarios showed it on one machine:

| | The release | Now |
|---|---|---|
| Sites that take 3 s, among 35% that are silent, with 400 connections | 1,649 of 24,000 good requests rejected as "timed out" | none rejected; 16,322 refused before the receipt |
| Half of all sites on one host, which answers 429 at first | 7,283 of 120,000 rejected for want of verdicts, 427 of them on other hosts | all issued, none refused |

The first row is the honest price. Those 400 connections cannot give 77 silent sites a second their 30 s, and the release hid that by lying about
the slow ones. `scenarios/ci/slow-sites.toml` and `throttled-host.toml` are small versions of the two.

All figures here are from one 32-core machine that other work kept at a load average of 40 to 250.

## Waiting

A site that answers in 20 s looks like a silent one for 20 s. So a promise costs a whole time-out for each silent name, and any shorter attempt
before it is extra. Shortening buys no capacity, only false reasons.

| Option | Verdict |
|---|---|
| Queues by time already given: 2 s, then 8 s, then 30 s | Not built. Each silent name would hold a socket for 40 s and not 30. |
| Park a waiting connection without its goroutine | Not built. 8,000 waiting checks had 55 MB of stacks, a tenth of the process. Sockets run out first. |
| Always the whole time-out, and fewer promises | Kept. |

One case needs a short attempt after all. Work that was admitted at the rate of prompt sites can turn out to be silent, and then there is no time to
give it all its due. While more than half a period's work is queued for sockets, each name first gets 2 s. A name that misses that loses no try and gets
no verdict. Prompt sites, which are nearly all the good ones, are then out of danger. Slow ones are not, and the threat model says so.

## One host

The window of checks at a host stops counting a check after 2 s. Before, a popular host's silent tenants filled its window, and that was the reason for hurrying.

**A wrong guess:** that a host which answers can take more. One owner renewed 10,000 sites on a web server that answered everything, only later as its
queue grew. The seven opened 6,500 connections, the server ran out of files, and about 400 were issued at the first close. The window now stops growing when the
median answer takes twice as long as it did, and all 10,000 are. The mean would not do: a tenth of tenants at 2 s would close a host that answers in 20 ms.

A host that throttles has a rate, and a window cannot express one. Halving on each 429, as TCP would, lets one tenant that always answers 429 stop its
neighbours. So the pace follows the most that the host has lately *taken*, plus 5%, and doubles every eighth round to see if there is more. Against a
bucket of 10, 50 or 500 a second it gets over 95% of the limit. A first version added 10% and 4 a second, and at 10 a second nearly half of its visits were refused.

A request's host is not known until its name is looked up, which was after the receipt. So while any host is crowded, the front door looks first.

| To judge a host by | Verdict |
|---|---|
| Its queue at this operator | Too late alone. Under overload a name reaches that queue up to half a period after its receipt. |
| Its share of recent names, times the names not yet looked up | Not built. Refusing lowers the share, so it would swing. |
| What this door has let in, drained at the host's rate | Kept, with the first as a floor. A door counts its names several times over, by its share of all requests, since it cannot see the others' lookups. |

## The rate

What an operator does while work is waiting is all that it can do, whatever it is short of. That is measured over a sixteenth of a period, at most 10 s.
At other times there is only a lower bound, and a guess of 1,000 names a core stands in.

Sockets need a second measure, because they run out late: a burst of silence looks fast until the last one is taken. So each check is charged the whole
time-out as it starts, and refunded when it ends. The mean charge says at once how many a second the sockets are enough for.

Two faults in measuring, both found by watching the metric during a run:

- The pools are held while a close is worked out. That read as a second in which work waited and nothing was done, and the rate fell to a third just as the
  next period's burst came.
- A pool that is full of silence starts nothing, so its recent charges aged out, and it seemed to have no limit.

**A wrong guess:** that a validator with no queue is keeping up. With the machine at a load average of 500, operators cleared about 150 names a second, went on
giving receipts for six batches, and 26,317 of 60,000 good requests were rejected. We infer that the work was stuck on its way to the validators and back, so that
the guess stood: 32,000 names a second, for 32 cores. The node now watches its own backlog too. Once more is waiting than was promised in the last quarter of a period,
one and a half times the rate at which it clears becomes a ceiling, which lifts slowly.

To try it, all seven were moved onto one busy core as the first batch closed. Without the ceiling 7,483 good requests were rejected, over at least two batches. With it 3,823
were, all at one close. No admission can save what was promised before such a cut. Moved onto two cores in the second period, and in another run onto three, they issued a third to a
half as much, and rejected none. In the small flood the ceiling raised a returning owner's p99 from 1.1 to 2.2 s.

## From the backlog to the door

Each step was measured with `junk-overload.toml`, four seeds at once. Its last batches offer five or six times what the sockets can do.

| A peer's heartbeat says | Good requests issued, against the best rate | Rejected | Entries that no owner had a receipt for |
|---|---|---|---|
| How hard pressed it is, in four steps | 52 to 131% | 0 to 23 | up to a third |
| Its backlog and its rate; the door adds its own offers | 116 to 125% | 0 | under 6% |

A flag is up to half a second old, and at six times the load that is a third of this period's work. The parcels stalled short of five holds, their owners left,
and they were validated all the same. The rate can pass 100% because the record of who fails keeps junk out as the run goes on.

A hold also now counts the parcel itself. Before, every door that had little in the backlog could add one parcel of any size.

Later, on eight cores at twice the load, a door spent a fifth of its CPU on primality tests of RSA keys. It opened, began to screen every waiting call, closed, and threw
the work away, and the next door did the same. It now sets room aside for each request before screening it, and refuses only what it has not screened. It also refused
110,000 requests a second, the same ones again and again, so the time to come back now grows to a quarter of the overload's age.

Three later runs of the small scenarios rejected good requests for want of verdicts: 22 at a load average of 128, and a few when it was over 300 and closes took seconds.
With periods of 10 s, a stall of the machine is a large part of the margin. We did not find the cause of the first.

## Whom to refuse

Under pressure the door refuses first what has been failing, and then all but the accounts that have been passing. The record has a fixed size, and passes and
failures are in separate tables, so no flood evicts a good account. It rests on the operator's own verdicts, which a liar cannot forge.

| Change | A returning owner's receipt in `flood.toml`, p99 |
|---|---|
| Fixed steps at 0.2, 0.3 and 0.4 of a period | 6.4 to 13.5 s |
| The last step is up to 0.8 early in a period | 12.0, 13.7 s |
| One failure no longer ends an account's favour, and a crowded host has steps too | 0.6, 2.1, 2.7 s |

**A wrong guess** was behind the second row: that junk admitted at the old rate had filled the room. That does happen, and the change stays, since work promised
early has more time. But most owners were waiting because their accounts had one dead site each, whose no came seconds after its neighbours' yeses.

At full size, with 300,000 junk requests in each period of 44 s and two cores each, that p99 was 1.3 s.

The record is not saved. A restarted door treats everyone as new, and a client that it refuses asks another.

## The close

With one core each and ten times the load, publication took 1.5 and 1.8 s. Validation already paused for the tally, but the door did not, and refusing
took a sixth of the core. A busy operator's door and validator now both wait from the close until publication, for at most 2 s. Nothing that they
could do in that time would be in that batch. The same run on another seed then took 0.77 s at worst, and neither rejected any of its 120,000 to 140,000
acknowledged good requests.

## Evidence

A yes waits for one shared sync of the observations, at most every 50 ms. Writing them into the lane's write-ahead log would have saved that sync, but that
log is pruned after hours, and ACME passes do not go through it. Evidence takes 75 bytes a name, and under 2% of the CPU.

Failures go to files of their own. Under one budget, junk could have pushed out the evidence of live certificates.
