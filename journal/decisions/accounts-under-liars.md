# Accounts that no record can stop

## The problem

Two faults had one shape. A liar gave honest operators one RSA key in two encodings, so that their statements looked forged to each
other. Or it gave each of them other valid accounts, which they passed on at the cost of their own budgets. Either way an honest peer
was over budget, so its offers were refused, its feed stopped, and an operator that restarted gave no verdict until it had read
that feed to the end. A drill shows the first on the release: after one packet to each peer, a door confirms no account.

The encoding is the small part: a key is now stored in DER, and mended as it is read. The large part is that three things hung on
one budget and one queue: confirming, copying and recovering.

## Options

These were argued on paper. Only the last was built.

| Option | Why not |
|---|---|
| The door signs each record, and pays for it wherever it goes | Stored records, and those of operators not yet upgraded, have no signature. They must still be taken and passed on, so a liar would send that kind. A rebuilt operator must also take every past period's budget at once |
| Pass a record on only if a door offered it, or three peers have it | Honest feeds then grow at a bounded rate. But two liars can give one operator a long history that nobody else has, and whoever restarts must read it |
| No budget while recovering | With one honest peer down, a liar's endless feed cannot be told from a long honest one, and fills the disk |
| **Separate purses, and ask about one key at a time** | Chosen |

My first three designs all tried to make recovery finish. It need not finish. "2f peers have sent every ending" was only ever
used to answer "has this key ended?", and 2f peers can be asked exactly that, with a message that the release already answers.

## What was built

- A peer has five purses: offers, each feed, answers, and look-ups that its claims led to. Forgeries are counted apart. A new account
  needs only the door's own purse for offers, and the door stops at two fifths of it, since periods are not aligned.
  A half was my first guess: the last record overshoots.
- Until the copy is complete and the file has been scrubbed, the first sight of a key starts a round, and the verdict follows it.
  So the scrub left the start too: opening a million accounts took 569 ms with the file in the page cache, and takes 7 ms
  (`BenchmarkOpenAMillion`, both at once on three shared cores). I did not measure a cold disk.
- A key's record does not prove which account it took over: its predecessor's does. A peer that names an account is not counted until
  that chain has been fetched. Waiting for every such claim would have let a liar delay each registration by a hundred rounds.
- The same question keeps a door that slept through a key change from acting on the former key.

On the way I found that a key change sent to `account/ID?/acme/key-change`, with `"status": "deactivated"` beside it, passed for a
deactivation at the door and for a key change everywhere, with no check of the new key.

## What is left

Accounts are kept for ever. Two liars can still have every operator store their budgets in each period, until they are evicted.
Once a disk is short the budgets fall to a hundredth, which leaves time for that.
Ending it needs accounts that expire.
