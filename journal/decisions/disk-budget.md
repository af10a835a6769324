# Making the limits fit the disk

**Problem.** Requests for 100 long names that do not exist would leave 145 GB of outcomes in a window, from one address, on a machine of 110 GB.
With three disks full nothing was issued or revoked.

## What must be kept of a rejected request

Nothing but its line: the request only gives the status its names. But dropping all of them would change every answer, and an operator of the
release before refuses a list that lacks one. Dropping the large ones does not help, since 437,500 of one KiB cost the same. So a list keeps the first 16 MiB,
and a usual batch is as it was. The rule follows from the pages before, so a peer cannot pass off less. Four pages of such junk took 51 MB, and now stop at two.

A wrong guess was that this was enough. The pages have the verdicts' details, of up to 200 bytes from each operator, and a site chooses much of the text.
Pages are hashed and cannot be trimmed, so an operator now writes brief details once its lane has 9 MB of them.

Good requests must be kept, so the door charges for each 256 bytes. One address can add 19 GB in a week.

## Short of room

| Step | Why in this order |
|---|---|
| Delete lists over 7 days old | Only revocation by account needs them. A revocation by key or names is then judged by the log |
| Charge each address 16 times as much | Three addresses could otherwise stop issuance for everyone |
| Take nothing that needs a check | Signing and revoking need next to no room |

The last step first reused the mode for a failing resolver. On seven real processes with a nearly full file system, a certificate was issued all the same:
that mode keeps a backlog of 16 names, which is no limit on the rate. Now the room is zero. In the same run a key was revoked in the next batch, and issuance
came back when room was made.

**Not built.** After 7 days a subject key could give way to its hash, which halves ML-DSA's 126 GB. With the observations and the reserve that would still not fit 110 GB,
and operators of the release before could not fetch such lists. The docs ask for 70 GB more instead.

## Serving lists

All peers shared one rate. Beside a liar's 64 calls a page of 12 MiB took 23 s, and a turn is 20 s. Each peer now has its own, and the page takes under a second.
