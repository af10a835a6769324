# A flooded list, and an operator that has not upgraded

A list keeps 16 MiB of failed requests. `e9294e5` takes a list only with every request, so it cannot fetch a longer one from this release. We read both to see what that can stop. None of this was run.

| | What happens at the old operator |
|---|---|
| Who is hit | One that missed the batch, or lost its disk, while no peer has the list whole. A list that a peer stored before it upgraded stays whole |
| Recovery, signing, issuance | Nothing. The protocol never waits for the archive, and a missing list is no ill health |
| The operators' decision to revoke | Nothing. Its verdict reads no list |
| An owner's revocation in that batch | It gives no verdict, so it is one of the two faults. Other revocations do not queue behind it |
| Status calls for that batch | `tryLater` |
| Cost | It fetches the list's front again and again, at up to 32 MiB/s from one peer |

Five signed the batch, so without lost disks at most two operators are hit, and an owner is stopped only by a third fault. Upgrading the operator ends it.

| Option | Why not |
|---|---|
| Keep lists whole while a peer runs the old release | One liar could say that it does, for ever, and so bring back the full disks that the cap ended |
| The same, while three do | Then one of those has the list whole already |
| Answer it with 404 | It would call the list gone, tell owners that live certificates' outcomes have expired, and still give no verdict |
| Serve it from the write-ahead log | That has the requests for only a few batches |

So the code stands, and the changelog's upgrade step says what to expect.
