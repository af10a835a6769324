# A review of the line, ACME orders and accounts

Someone who wrote none of this code read it as two lying operators, a lying door, a former account key, and an owner with many addresses.
No way was found to a yes, a certificate or a revocation without the right to it. Ten faults were found, and six of them let one party
use up what all need. Each was shown by a unit test that fails without its fix. None was staged on real processes, and the costs below are by arithmetic.

## The room for challenges was one number

A validator counted the challenges that waited to start, from all doors, and told every door the same room. The floor is 480 names.

| Who | How | Got |
|---|---|---|
| One lying door | Asks for challenges that cannot start. It may have 65,536 in flight | No order has a turn at any door. In the test every door's room was -59,521 |
| The same | Makes up an account for each silent site, and so has nearly all the turns in the pools | 379 of its 400 names went before another door's one |
| An owner | Orders names whose name servers are silent. They count as waiting for 30 s, and use nothing | 16 names a second stop all turns, which is two addresses at seven doors |
| An owner | Its sites answer the door at once, and keep the others waiting. That looked like slow operators | 160 names shut a door for up to a minute |

The fair line does not help against the last two: a turn is given whenever there is room, and an order's later names need none.

- **Each door has its own room,** by the rule that holds already had, and its challenges take turns in the pools under eight keys.
- **A name takes no room after a span, unless the validator has a queue.** It is then waiting for its own site. With a queue, the rule is as it was.
- **Lag ends when a quorum passes a later name at once,** and one order a second has a turn whatever the lag, so that there is a later name. That turn
  still needs a quorum's room. A quick failure proves nothing, since it may have cost no socket.

`ci/junk-overload` on two cores, one run each: 2,555 of 3,300 good requests issued before and 2,481 after, with none wrongly rejected. Under
overload that was 80% of the best rate before, and 98% after. One run cannot tell either difference from noise.

Considered and dropped, by argument:

| Option | Why not |
|---|---|
| Make later names stand in line, or cap those that skip it | The line would still hand all spare room to the slow names. lego would wait once for each name |
| Count a lookup as started once it lingers | A host that throttles keeps names waiting just as well |
| Cap what one account or source counts | Accounts are free, the validator knows no source, and one large provider's real load would go unseen |
| Count lag only while a peer says that it has no room | Lag exists because that word may be a lie |

## The other faults

| Fault | Fix |
|---|---|
| A revocation needs no account, and had the first rank for CPU. One address could keep every core, and all new orders got 503 | Every sixteenth core goes to the oldest call. Demoting a source with many calls was dropped: each answer makes room for its next |
| A door left the details of failures out of its own account of its credit, and its checkers did not. With orders of four names and long errors, its challenges went untried after 1.3 periods | The door counts the most that they can be, for each challenge with a no |
| Each look-up by key of an account that had changed its key was charged as a new statement, and any other door's account as a seek. A provider got 429 for reading | `Recall` asks first, and the door offers only what a quorum lacks |
| A revocation by authorizations got its 200 while too few of their passers were up, and would be rejected | 503, as an order gets no receipt |
| While still copying the accounts, an operator stopped at the first request whose key it had not asked about, for 250 ms. That was right when all waited for one copy | It goes on, past up to 1,024 such |
| A call for a place that was resting could lose it to the sweep, and was never answered | Any call renews the place |

## Tried in vain

- **Skipping the signature check.** A ticket hashes the proof too, and only a checked request gets a place. Every holder checks again.
- **Revoking by authorizations.** Each operator reads its own passes, and ties each order to the signer's account. A key that claims another's account is closed.
  Other orders change the request's ID. A JWS that changes meaning, or grows too long, when the door adds its member is verified again before it is sent, so it spoils no parcel.
- **Asking about a key while copying.** A peer whose answer cannot be merged is not counted, so a spent purse or a false claim can only delay.
- **Leaking a counter.** A challenge leaves the count at its start or its verdict, and has one by its deadline. Each turn is taken back or arrives. A lag ends with its slot.
- **Half of a long order on disk.** Its parts go in one atomic write.

`TestLyingFrontDoor/revive-record` had failed once, with no known cause. It was no flake: for a while a door refused an expired order by its log alone, so the
liars' wrong clocks never got it to the others. It fails so on the commit before `Terms.PastTrying`, and passed four times in four on a later one.

## Left

- Later names skip the line, so 14 addresses can fill a door's 65,536 challenges for 70 s, once an hour. Others' asks are repeated, and are late.
- Whoever keeps the validator's own queue full makes silent names count again.
- Two liars that give one door accounts which no peer has, and 256 addresses that look them up, can spend that door's budget at its peers.
