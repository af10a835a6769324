# What an upgrade does not judge again

**Problem.** An earlier release acknowledged a request when five held it. After the upgrade each operator endorsed it again, on today's accounts and its own disk.
Model-run tests lost revocations and orders that way, by a key change alone or with one empty disk.

| Option | Why not, or why |
|---|---|
| Only an operator's own stored yes counts | Four are left after one empty disk |
| Three yeses count | Two liars then need only one operator that was fooled, or that missed a key change |
| Five yeses, each on its author's word | The author may be the one with the empty disk |
| Send the signed lane records | It changes the peers' messages, and the records go when the archive is whole |
| **Five yeses, each on the word of its author or of three holders** | Three holders include an honest one. Holders already sent every yes that they know, so no message changes |

Five yeses settle the account, and a revocation's authority. A certificate still needs the endorser's own recent check, its refusals and the lists of keys.

An operator can now learn its own yes from others. The date tells the two apart: only a yes from its own log has one.

A slow holder is not asked while a list is adopted, since two liars could stretch that for hours. That alone would lose the yeses on a slow network.
So a request that one holder calls passed, and too few others, is asked about again after the list, of all members.
