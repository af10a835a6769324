# Accounts from the log

[Endings in slices](endings-in-slices.md) is the log's side. This is ACME's side, the import, and the gate.

**The problem.** Accounts were a second distributed system: Bracha's broadcast, promises of new keys, a timer for rivals, a feed of endings with its own lease, and hearings that
guessed whether a finalize came before a change. It still had no order. Two failed changes could hold an account for ever, one operator with a former key could close it, and one operator could rewrite any contacts.
Seven checks of freshness wrapped one another, and their exceptions let a former key read orders at a door that was cut off.

**What is left beside the log** is a record for each key: the key and its contacts. `account.ByID` and `ByKey` add the log's endings to that, with no I/O.

## The gate

| Option | |
|---|---|
| A barrier for each call | A wait for the next round of pulses at each of an order's ten calls. An earlier question for each call lost 500 of 500 owners. Not built |
| A lease that is renewed on demand | The first call of an idle door waits, and there is state for "wanted". The old lease was so |
| **A lease that is renewed all the time** | It rides on pulses, so it sends nothing. A call needs it only as of its arrival, so one slow round serves all the calls that came before it. Chosen |

An ending is confirmed 2 s after its slice is signed, always. The old rule skipped that when all seven had answered. Skipping it here would need every pulse, leavers' included, and saves 2 s on a rare call.
Revocations wait for no lease, so what rests on them still takes the barrier: a new account key, a revocation, renewal information. A finalize is screened by lists that are at most 2 s old, and the endorsers have the last word.

**The design exempted what signed data shows. That was dropped.** A valid order and its certificate are public, but a door that is cut off cannot tell the owner from a former key, and "the old key is of no use" is a promise.
So polls and downloads are gated too. The cost is real: an outage that outlasts the held call now ends clients that only wait, where the door said `processing`. certbot, lego and dehydrated ride out about 100 s, since the repeat of
their calls no longer needs a quorum. Other clients get 20 s, and a door that catches up for longer no longer lets them queue at their challenges. The native API still gives the certificate.
The one exception left is the pause of an upgrade to format 3, before any slice exists.

**The porch went,** but a burst of registrations then held up the question that reading an account asks. Questions now go first in the outbox, which is three lines.

**Under load** the figures do not settle whether that costs anything. `ci/flood` ran on four cores of a crowded machine, where CI gives it ten. It missed a bound in three of five runs with the switch
(1, 2, 7, 15 and 31 of 800 good owners refused), and in one of four just before it (0, 1, 3 and 11). In the one run that counted them, which passed, the gate held no call for over 150 ms, and no door had enough open rounds for the porch to have acted.

## Contacts

They are in the record of the key that signed them, and not in the account's. So a merge checks them without the log, and "the present key's beat a former key's" is the order in which a door reads.
The price: a former key's contacts stay on the disks after the owner has replaced them.

- A registration ranks below an update and below unsigned contacts of an earlier release, or a liar could undo a change with the owner's first call. Of two registrations the earlier wins, since registering again must change nothing.
- A registration with no contacts carries no signature, so most cost peers no more than before. One with contacts is about four times larger, so an address's allowance went from 100 to 300 KiB. A door's budget did not grow.
- Nonces are dated in seconds, and dehydrated takes `badNonce` as final. So a change is answered in the next second, and the next nonce wins.
- Unsigned contacts must be copied, since an account of the first release may have one copy. They never overwrite, unless three peers give the same in one round. A liar that is first to an operator can still plant some.

## The import

Each operator's old records become a *stance*, and it endorses only what agrees with that. Others' stances count only where the last release would have given way too. The design's rule needed these changes:

| The design | What was built, and why |
|---|---|
| Refuse a change against your records | Also refuse a deactivation against a change. Otherwise a thief's fresh deactivation by a former key wins |
| | Also refuse a change *to* a key that the old records name. A thief who moves an account of its own to the stolen key would void the owner's change |
| Give way when three back another change | An operator that backs one gives way only to five, and never if it is settled. One honest operator can back a beaten change, and with two liars that is three |
| | A change that was promised before any end is as good as another. Only `dae14858` made such promises, and it confirmed by backing. So two failed changes no longer wait for five that promised the lesser |
| | A change that the log can never take closes its account, or its old key would be barred for ever by some and good at others. So of two accounts with one key, one is closed |

A wrong guess: that a dispute could be told from a deactivation by one word, "closed". One honest operator with a thief's second change, and two liars, would then close an account whose change was backed.

**What can stall.** If two liars withhold their yeses and honest operators' records differ, an ending may find no five. Its account then waits, and health says so. Nobody wins it.
A door's share is 12 MiB of changes a batch, so an import of over about 40,000 takes several batches, and new changes wait with it.

## Size

The switch added 1,580 lines and deleted 2,302, without tests. The review expected 2,000 fewer. About 480 of the new lines are the import and the old layouts, and 230 are signed contacts.
The store's guards and the outbox stay, because registrations do.
