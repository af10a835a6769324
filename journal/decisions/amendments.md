# Changing the operators while they run

[following-amendments.md](following-amendments.md) covers readers. This covers the consortium itself.

## The problem

Every quorum argument assumed one set of seven. With a change of members, a receipt, a cut and a signed window could each come
from another set. Retired keys also stay in somebody's hands for ever.

## Two batches' delay does most of the work

Window n records an amendment, and batch n+2 is the first under it. A node takes messages only for the first batch that it has not
decided, and for the next. So it always knows the keys of both, each batch has one set of operators, and agreement did not change at all.
Joint consensus, as in Raft, would have needed two quorums in every vote; it was not built.

Three places still span two batches, and each needed a rule.

| Place | Rule |
|---|---|
| A request's last chance | Verdicts of operators that have left, or have new keys, are void, carried ones too. The rest validate again. |
| Calling a request unknown | A quorum of both policies must confirm, since a receipt may be for the next batch. |
| An ACME order or account | Passers in force for both chances are preferred, and [those who leave make up for them](../bugs/acme/no-acme-in-a-handover.md). An account needs a quorum of both policies. |

The design voids only those who leave. New keys void the old keys' verdicts as well: a key is mostly replaced because it may be stolen,
and the real operator's signature on batch n+2 would otherwise complete a thief's yes. It costs one operator one more check of what is open.

## Messages are checked beside the loop

A message can be checked under one policy and reach the node after it has learned the next. So each message carries the revision that it
was read under, and the node drops it if its batch is now under a later one. Checking again on the loop would have been simpler, and would
put Ed25519 on the path of a close.

## Where the newest policy is kept

| Option | Why not |
|---|---|
| A policy file beside the key file | The service may write only the key file in that folder, and a copy of the key would leave the policy behind. |
| The whole policy in the key file | About 20 kB for each amendment, in a file that people keep offline. |
| **Its hash in the key file** | Chosen. An operator whose policy file and log both lack it refuses to start, and says how to get it. |

The line is written when the policy comes into force, and not when it is recorded. If it were written at window n, a power cut of all
before window n+1 would leave nobody willing to sign that window. An operator whose policy file is ahead of its log is new or rebuilt,
and writes the line at once. `model/handover.pml` forks the log in seven steps without this rule.

Each stored decision has all amendments so far, so the write-ahead log can be read with no other file. That is 20 kB an hour for each.

## Which key is shown to peers

The first plan was to switch keys as window n+1 is published. Peers cut the old key at that same moment, so an operator that was a few
milliseconds late would be locked out until its log's follower told it. It now shows the new key as soon as it knows the amendment.
Operators that have left stay connected for one more batch, because a sixth or seventh signature on n+1 can be what makes an entry usable.

## The history of outcome lists

It was `lifetime` + 2 lists. After a longer lifetime, every restart would have demanded lists that were already pruned. It now reaches back to
the oldest request that is still within its own batch's lifetime, and so grows by one list at a time.

## What the simulator found

| Seeds | What | Fix |
|---|---|---|
| 6 of 2,800 | **A deadlock.** Recovery waited for a quorum of the next policy too. Its newcomer could not start until the window was published, which the recovering operators had to sign. | Only "unknown" needs both quorums. |
| 1 of 3,300 | An operator with new keys could not validate a stranded entry again: the carried copy of its request was a liar's, with a broken proof, and the sound one was pruned. | Parcels with such a request are kept. |
| 2 of 6,700 | The same for a newcomer, and after a restart: each has only the carried copy. So the first fix was of the input and not of the kind, and the restart needs no amendment at all. | An outcome names a copy that f+1 hold, if its cut has one. The order of entries is unchanged, so rehearsals stay useful. |
| 1 of 3,750 | The auditor missed a record whose sync had failed and that peers fetched later. | The auditor notes records as they arrive. |

## What real processes found

`scenarios/ci/replace-operator.toml` passed, and its slowest acknowledgement took 15 s. Those were ACME owners at the evicted operator, which
waited 10 s for a quorum that no longer answers it before it refused an account. It now refuses at once, and the slowest takes 3.9 s.

## Left as it is

- The next cut cannot show a departed operator's signature on window n+1, since it has no lane. An entry that needs that signature verifies,
  and the tally may still enter it a second time.

## A stall that is not explained

At 3424908, `lantern-lab sim --amend --seeds 101199` fails `progress`; the 1,198 seeds before it, from 100001, pass. There are four operators. Window 1
records new keys for operator 4, and operator 1 loses its disk twice, once before that window and once after. No later window is published in three minutes.
No safety check fails. It was a deadlock of the handover: see [handover.md](handover.md), which also replaces the rule on pledged keys above.
