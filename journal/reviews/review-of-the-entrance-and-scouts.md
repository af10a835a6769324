# Review of the entrance and the scouts

This read the changes that brought [the entrance](../decisions/acme-entrance.md), [scouts for challenges](../decisions/acme-scouts.md), late answers in instalments,
checks of finalize calls and keys at workers, and the log's new index. It took the parts of a hostile client, a lying operator and a stolen worker.
Each of the first five faults had a test that failed first, and has a planted bug.

## Faults

| Fault | How it showed | Mend |
|---|---|---|
| A challenge's poll had its delay taken off `Retry-After` before anyone knew that the answer could be late. With the kernel's room used up, as by a large crowd, it came at once and said 1 s | certbot's 30 polls were gone after 30 s of a 200 s line. The test's own courier always honoured the delay | `Retry-After` is two thirds of the pause, late or not. That alone outlasts the line |
| The entrance stopped waiting when a call's context ended, and then let a call under way go ahead. A client ends that context by closing its half of the connection | Ten such calls went in at once, at one turn a second | Only the deadline ends the wait |
| A listener that left new connections in the kernel's queue still kept its old ones, if any one had been idle for 5 s. A client could keep one idle, and fill the rest with call after call | `mayAccept` said no while `mayKeep` said yes. We did not run the flood itself | It keeps none while it accepts none |
| A finalize call goes to a checking worker before its signature is checked, and a link with 64 MiB queued breaks, with every check on it | 4,000 unsigned calls of 31 KiB broke the link of a worker that paused | Workers have 8 MiB of them at most, and the core checks the rest |
| The store keeps only a mark of another door's finished order, and `Warm` took the mark for the order. Each ask or seek about it then read the disk under the orders' lock: 102 entries for a long order | A warmed order could not be had once the files were gone | `Warm` reads it. The mark has its commit's number, so a slow reader still cannot bring back an older version |
| Any call that starts nothing counts as under way, before its signature is checked. One address that kept the entrance full left new orders little | Of 64,000 turns, 249 went to new accounts. The semaphore had left a sixteenth | Calls that start something share a twenty-fifth, whichever standings are there. A cap for each source would fall to a few more addresses |
| Go's proxies cut off a late answer whose head came at once: see [the entrance](../decisions/acme-entrance.md#the-crowd) | 20 polls of the crowd's drill, on busy cores. The first mend was full duplex in the lab's proxy, which Caddy does not have by default | The head waits, and the lab's proxy is as it was. The drill then passed three times of three on busy cores. Having the kernel hold the head's last byte passed too, and keeps no file, but takes one more packet |

We first meant to give the poll its whole pause as `Retry-After`, as the docs said. A late answer and a pause of 20 s each would then put Caddy's last poll at the very end of its 300 s.

One test also wrote to its entrance with no lock, and failed now and then under the race detector.

## Found and left

| What | Figures | Why it is left |
|---|---|---|
| With scouts a slow site is visited twice in a row | After 200 s in line, a site that takes 50 s is valid at 300 s, and one that takes 60 s at 320 s. Caddy waits for 300 | Caddy orders again. Sparing those that have waited long would spare junk first, since it waits longest |
| A late answer is charged 8 KiB and its length, whether it has 4 instalments or 12 | By reading. Each keeps about 1 KiB | Charging for them would nearly halve the crowd that can be kept quiet |
| If the door is among those that follow the scouts, and answers itself at once, an inquiry can be concluded twice | By reading | The second time finds the name settled. It miscounts only the open inquiries of an order that has failed |
| `ci/junk-overload` failed the checker's `P4/no-spare`, for two orders | One run of four, on three cores | The cause is not known. A run that logged each name with only five passers did not show it again. Doing without a late operator early is the suspect |

## What held

- **Scouts.** Three noes settle a challenge with or without them, so two liars gain only time. No answer is taken from an operator that was not asked. Three like noes always decide, whichever operators an earlier name has lost.
- **A worker that only serves.** Its word, with the call or after it, counts for the same calls as before, chosen by the core's own route. A finalize is never among them. A key that it remembers counts only if it is the one that the core names.
- **A checking worker's no,** or its silence, only makes the core check for itself. Both parse a CSR with one function.
- **The log's index.** No file changed its form. Files that share a table have the same highest batch, so a key is lost only with a batch that may be dropped. Digests have secret seeds, and `Read` checks the whole key.
- **Buffers that are used again,** in links, packets and commits: nothing that is kept points into one.
- **A late answer's nonce** outlasts two minutes at up to 139,000 calls a second.

## The tests that changed

| Change | Judgement |
|---|---|
| The lab's certbot and dehydrated send a User-Agent, and wait 45 s for each read | True to certbot 2.1.0, whose `DEFAULT_NETWORK_TIMEOUT` of 45 is for each read of the socket, and to dehydrated 0.7.0, which gives curl no limit. Both names begin as the lab's do. The lab is harsher: it allows 30 s for the head |
| `entrance_test.go` replaces three tests of the semaphore | As strict on refusals and on starving. The order among finalizes, challenges and polls is no longer tested, because it is no longer kept. Nor does a poll go ahead after a second: only when the listener is crowded |
| `TestStockClientsOutlastTheLineAndTheSlowestSite` | Its limits are the same, and it has one more case. It lacked the case in which an answer cannot be late, which it now has. It runs without scouts |
| Late answers: a body of ten bytes replaces the empty one | A delay is made of the body's instalments, so an empty answer cannot be late. No handler asks for one |
| The others follow silent scouts within three time-outs, where it was two | Looser, as the rule is: they follow at the challenge's deadline, 72 s |
| `ci/junk-overload` measures its overloaded batches against a fixed 400, and must issue 2,400 | Far stricter on the total: three runs issued 2,691 to 2,788. Looser on those batches, which had 469 to 529 each and need 360, where a fall of a tenth used to fail. The overload's orders land in batches 3 and 4, which had 540 to 598, so the bound is now 495 on those |
