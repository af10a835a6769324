# Who may use up the revocation lists

**Problem.** One owner could pad a revocation of its own certificate with 255 expired indexes, which nobody checked, until the tally's 16 MiB
was gone. The operators' own decision was then rejected with seven yeses. Without padding, one address could still list 218,750 keys a batch.
Every verifier downloads those, and every store kept them for ever. The tally cannot change, so the cure is in verdicts and at the door.

## Padding

Refusing every expired index would reject an honest list whose older entry expires while it waits. An expired index cannot be tied to its
request by the window either. So only their number is checked: no more than the request had.

## The cap

| Option | Why not |
|---|---|
| One cap for all owners | It keeps room for the operators, and lets one owner block all other owners more cheaply than before |
| A share for each account | Accounts are free |
| A bucket for each domain that refills over days | Whoever holds one subdomain could then block the whole domain's revocations for days |
| A few passes for each certificate | A thief with the key could race duplicates, so that no one of them got five yeses |
| Wait for the next batch, and do not refuse | The waiting jobs count as backlog, and are all looked at five times a second |
| **A pool for each batch, half of it kept for domains that have used little** | Chosen. It takes some 500 registered domains in every batch to spend it |

Keys have a small pool of their own, so that spending it never stops a certificate from being revoked. The charge comes after the challenge,
or a stranger could spend a domain's share. Doors stop at three quarters, but charge nothing themselves, since anyone can replay a revocation.
So a burst can still get receipts and then be rejected. A real leak of more than 6,500 keys needs several batches, or the operators' decision.

## Memory

A store held every list, and a map of every key. It now holds the live lists, and a salted 64-bit digest of each key. With 2,625,000 expired keys, a
store that has just started holds 23 MiB, which is 9 bytes a key. That still grows for ever, by at most 11,000 keys a batch. An index on disk
would cost a read for every request, and was not built.

## One key, many hashes

A list has the hash of a SubjectPublicKeyInfo, and an RSA modulus goes with any exponent. Looking up the form with 65537 finds a twin in one direction
only. Listing a fingerprint would be a new format. So certificates now take only 65537. A key with another exponent that was certified before,
and is listed by its owner, still does not bar its usual form.

## Notices

A notice was checked against the keys in force, so replacing one signer silenced it. Taking any policy's quorum would let retired keys forge one.
An operator trusts the one on its own disk, and anyone else takes it from three members in force.

A notice's span was not lengthened for slow timers: that would only put each owner's moment off. The wait comes after the span, and the draft prints it.
