# The status page

## The headline goes by who is up

It used to go by whether the last batch was held. With an hourly period that stayed green for up to an hour after three operators
died. An operator knows at once, from its links. But one that hears nobody cannot tell whether it or the consortium is cut off,
and a mirror has no links at all. So those two ask every operator's public health, only while someone is looking. An operator is
believed about itself, and most of those who answer about anything else. In `TestStatusPagesSeeTheQuorumGo` an operator's page
changes within 1 s of a kill and a mirror's within 2 s, which are the lives of their caches.

## An amendment before the log has it

A submitted amendment waits up to an hour for a window, and until then only the operators that took it know. Each says so in its health, with
the changes in words. Serving the signed amendment would let any page check it, but that is over 12 kB of signatures for each report. So the page takes
three that say the same, which keeps a liar's text off the others' pages. An operator forgets at a restart; `amend submit` sends it again in each batch.

## A lost record of an amendment

A key file names the amended policy that it has served under, and the operator does not start without it. So one damaged file, `log/amendments/001`, kept it down
until someone ran `lantern amend fetch`. The start now makes that same fetch (`mirror.Recall`), only when the keys would otherwise refuse. It needs no
person to compare hashes: the key file has the hash, and an answer without that policy is dropped. Nothing is stored until then, so a retired quorum's rival chain cannot get into the log.
The runbooks still get the file for a lost disk, since a key file from a backup may lack the line.

## One script

The page first had none, so that its content security policy could forbid them all. It then looked live while it was frozen,
because its CSS countdown went on. The ways to follow without a script were each worse than a script:

| Option | Why not |
|---|---|
| Reload the page | It wipes a half-typed look-up, and ends on the browser's error page just when the server is down. |
| Reload a frame | A frame cannot take the height of its text, and the headline is then not in the document. |
| Show the age by a CSS animation | It does not follow, and an animation's clock need not run while a phone sleeps. |

The script fetches the same page and swaps parts of it, so all rendering stays in Go. The policy allows it by its hash. All
viewers share one rendering of the front page each second, so open tabs cannot use up the look-ups' allowance.

## Post, then redirect

A form that uses GET would put a pasted private key in the address, the history and the proxy's log. One that answers a POST
breaks Back. So the form is posted, and the server redirects to an address made only of what it understood. A certificate too long
for an address is answered in place, with a header that lets the browser keep it for Back. A box of one line makes Enter work, and
the parser takes PEM whose line ends have gone.

## Publication time comes from the signatures

A server could note when it first saw each window. That is finer, but a new mirror would have no past, and one that
was catching up would blame the consortium. Checkpoint cosignatures already carry a signed time, so the chart uses the
fifth earliest. It is the same on every server that holds the same signatures, and needs no state. It has whole
seconds only, and so cannot show a gain below one.

## The index of names

The first search read the log: 35 ms a batch, so 12 s for 84 million entries, and it was cut to ten million a page.

| Option | Bytes an entry | A search |
|---|---|---|
| One sorted table of 8-byte hashes and entry numbers | about 20, by arithmetic | One read, but each batch and each expiry rewrites the table |
| A Bloom filter for each bundle | about 3, by arithmetic | 330,000 filters to read or hold: all of the index, each time |
| **A hash table for each batch, of fingerprints and bundle numbers** | **3.07** | 336 files, two small reads for each of two names |

Only the last was built. It points to a bundle of 256 entries and not to an entry, since the bundle must be inflated anyway; that
and a 14-bit fingerprint fit three bytes. `www.` and `*.` are stripped before hashing, which takes the synthetic log from 1.5 cells an
entry to one. Real certificates with unrelated names cost three bytes for each.

On `lantern-lab history --entries 250000 --seed 91`, on a busy machine with the files in the page cache: 258 MB beside a log of
5,000 MB; a search through the page in 5 to 12 ms; the whole index built in 186 s and 129 CPU-seconds, in a mirror of 67 MiB.

Timing the other commands on that log showed that the worst for a user was `lantern rebuild`: up to 17 s on four cores, and up to
5 GB to download. With `--name` it now asks the index where to look. A found certificate proves itself, so the hint needs no trust.
`lantern watch` must not use it: what it reports is that there is *no* other entry.

Validators are counted in four bundles of each batch, which took 1.1 to 1.4 ms a batch, and then remembered.
On the large log that made the first view after a start take 0.64 s, and 0.26 s now that four batches are read at once.
On a lab operator with a full window of small batches, the first view took 73 ms and the second 6 ms, for 87 kB.

## What looking at it changed

One late batch flattened the whole delay chart, so its scale now stops at the deadline. At 360 pixels a verdict's reason
was squeezed into a column narrower than its words, so it now has a row of its own.
