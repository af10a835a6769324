# After a new link, a worker with no route was `ok` again and blamed good sites

**Found by** an independent test of workers: 6 of 6 good orders ended `invalid` with "network is unreachable".

**Cause.** Only the canary's known hosts showed that the error was the machine's own, and a new link forgot them.

**Fix.** An IPv4 connection that fails before any packet has left is the machine's own failure, with no need of known hosts. Three in a row make a worker `failing`.

**Test.** `TestAWorkerThatCanOpenNoConnectionSaysSo`. **Cost.** An operator that has no route to a site's IPv4 address gives no verdict, where it said no.

**Not taken.** Keeping the canary across links does not help a worker that starts with no route.
