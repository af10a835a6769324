# The request API, once a door stores nothing

**Problem.** A receipt was five operators' promise, and every operator knew every request. In slices, only a request's own door knows it until it is in the log, and a rejection is that door's word.
The client also paced itself by the period: it gathered orders for a sixtieth of one, stayed in a line for up to 85 s, and held no status call before the close.

The times below are from the tests of `client` and `internal/cli/owner`, on a simulated clock at a period of an hour, so they count timers and no processor. Sizes are computed from the encodings.

## What acknowledges a request

| Option | For 1,000 requests | |
|---|---|---|
| The standalone certificate | 17 MB | There is none with `instant = false` |
| Entry, path and signed slice, with each request | 70 MB | A slice with seven signatures of three parts has 51 kB |
| **The same, with each slice once in an answer** | 1 to 2.5 MB, by the length of the paths | Chosen |

A list of slices at the end of the answer would need the whole answer in memory. So the first result with a slice carries it, and later ones name that result.
A call with one request is larger than its certificate: 68 kB against 17. Sending only five signatures would make it 49 kB, and is not done.

**A wrong first thought:** the client makes the certificate as soon as the slice has five of its validators' signatures. That would skip the door's wait until four peers have stored them, on which the compact form depends.
So the door says `complete`.

## What acknowledges a revocation

A slice has only a hash of the batch's revocations, so a proof would have to carry other owners' too. The client takes the word of three operators that name one batch, and asks all at once. It checks the signed list after the close, as before.
A door's rules refuse a revocation that has nothing left to revoke, which is also true of one that has just been granted. So the door looks such a refusal up in the log first.

## How long a door's word is good for

| Two doors that | Cost before | Cost now |
|---|---|---|
| are dead, or give a wrong answer | 0 | 0 |
| are silent | 3 s | 3 s |
| say `pending` for ever | 85 s for the first | 10 s for both |
| say `in_line` for ever | 85 s for the first | 20 s for both |

Calls to two lines used to take turns, so a liar's held call delayed the honest door's answer. They now overlap.
**The cost:** in a real line of over 20 s an owner has three calls open, where it had one. A bulk call goes to the further doors in a random order, so that the lines do not spend their turns on the same requests.
Considered and not built: look into a second and third line once, and go back to the first if all three are real. A liar as the first door would then keep its owners for as long as the others are busy.

## Whose reasons a rejection shows

Honest doors hear different operators first, so three accounts that are equal, which the client used to demand, may never come. The commonest account of three can be that of two liars.
The client shows each door's own verdict, and any that three doors report alike. If that makes under three noes it asks more doors, up to five. So a rejection may list fewer verdicts than there were.

## Held status calls

A held call looked its requests up at every change, which was once an hour and is now every slice and signature. With ten changes a second that was 300 looks in 30 s. And a rejection changes nothing in the log, so it ended no call.
A call now rests between looks, for 50 ms and then twice as long up to 2 s, and looks every 2 s while a request is pending. `TestAHeldCallLooksRarelyButSeesARejection` has both.
Waking only the calls whose requests changed would need a table of waiters by ID. The client waits in its submission, which has that, so few status calls are held.

With `instant = false` each poll now carries a slice, and the client polled every two minutes until the close. That took a quarter of the processor time of the owner's tests. With a verified entry it now polls every 15 minutes.
