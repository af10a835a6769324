# A stolen key is one command

**Problem.** The manual had two shell scripts and a page of exceptions, for one site. A trial with 3,000 keys got 1,400 into a batch, so 20,000 would take about 15 hours.

## Which keys are the stolen ones

Most of the scripts' bugs came from not knowing that: a second try revoked the new key.

| Option | |
|---|---|
| A copy of the directory, as the scripts made | More copies of keys, and the timer knows nothing of it |
| One file for the whole run | A site could not be finished alone, or by the timer |
| **`keys/stolen.json` in each site** | Chosen. `renew` treats those keys' certificates as it does ones that the operators are about to revoke. So the command is a note, an ordinary renewal, and a revocation |

When does a note stop meaning "resume"? Removing the notes at the end leaves a kill during their removal looking like one during their writing, and one site that never succeeds keeps them for ever.
A theft a year later would then revoke nothing. So a note stands for 24 hours, the output says when it has resumed, and `--new` overrides it. After that the command errs towards revoking more.

Notes are written without the site's lock, or a timer's run could hold a revocation up for three hours.

## What it does not decide for the owner

- **A site that gets no certificate is revoked all the same.** Revocations bite only at the close, so they are sent beside the orders.
- **A shared account's key stays.** Customers' CAA records may name it, and a new one would then fail every site while its old key was being revoked.
- **A key that the owner brought stays,** since other programs may read its file. It is revoked, and never asked with again.

## Revoking in bulk

`Client.Revoke` first asks all seven operators for the request's other entries: 140,000 calls for 20,000 keys. `ListKeys` names only the certificate's own entry, and asks only after a refusal.
The search of the log looked through each bundle once for each key. It now looks each entry up in a map.

## Room in the list

A door took 1,000 keys a batch, and 250 from one address, since every operator keeps a key for ever.

| Option | |
|---|---|
| Raise the room eightfold | So is the worst growth for ever |
| An override for providers | Nobody arranges one before the breach |
| **The open half saves up, to 280 KiB** | Chosen. The steady rate is as it was, and so is the half for small domains |

280 KiB is about the most with which five honest doors and two lying ones fit in the owners' half of a list, when each key brings its negation.

**Cost.** One address with 7,000 certificates can spend a door's savings, and 500 an hour keep them spent. A provider is then back to the half for small domains. Before, two addresses could spend the open half.

## Measured

20,000 sites of two names, at 5228cc46, with default limits and an hourly period. The command, seven operators and the lab shared **two cores** and a busy disk. The aim was five minutes, and it was missed.

| | |
|---|---|
| All 20,000 keys acknowledged, for the open batch | About 85 s from the start |
| Sites that served a new key when a timeout of 7 minutes had stopped it, after 573 s | 10,613, for 407 CPU-seconds of the command |
| Resumed on ten cores | 74 s to read the sites and add compact forms, and then 7,393 sites in 80 s |
| Resumed again, after that and two kills | 20,000 of 20,000, exit 0 |

So the whole would take about a quarter of an hour on two cores. A third of the command's time is in the kernel, for some 20 new files and 30 syncs a site, and a quarter is garbage collection.
[Renewing many sites](renewing-many-sites.md) has what was tried.
