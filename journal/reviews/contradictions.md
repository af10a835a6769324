# Where the documents contradicted each other

An independent list of the promises found 30 pairs of statements that could not both be true. Where the brief speaks, it won. Otherwise the stronger
statement was made true, or its failure is a known issue in the README. In the last group, one page was simply wrong about the product.

## Made true

| The promise | How |
|---|---|
| No revocation with a receipt is rejected for want of room | The code already held it. The API's page described a limit that had gone |
| A request's later entries are revoked, also across a restart | [The sweep runs at every start](../bugs/revocation/sweep-forgotten-at-restart.md) |
| An orderly restart of a door ends no order | [Calls under way are answered](../bugs/acme/orderly-restart-ends-orders.md). A crash still cuts them, and the owner's page says so |
| A close waits for eight minutes at most | One budget: `patience` and six minutes |
| No acknowledged good request is rejected for load or an outage | [A receipt follows five yeses](../superseded/receipts-after-verdicts.md). One that too few check in time has none |
| A former key is of no further use | [It cannot revoke](../bugs/revocation/former-key-revokes.md) |

## Known issues

| The promise | What breaks it |
|---|---|
| A receipt holds against two liars | One that forks its lane to take its yes back |
| No stock client is turned away at the real rate | A burst that outlasts a call |
| Every rejection keeps its reasons, and an ID that was never made is unknown | A batch that liars have flooded |
| With five honest operators up, every entry gets a certificate that verifies | An order with only five passers |
| A listed key is never certified under another exponent | The hash of a key whose own exponent is unusual |
| A slow operator slows no order | With one down as well, each challenge waits for it. Not to wait would leave the order five passers, and one more failure would then cost it its certificate |
| Losing a worker costs no request | The loss of its machine, with [its late answers](../bugs/acme/lost-worker-machine-ends-waiting-clients.md). `worker-faults` [loses requests for other reasons](suspicions-about-doors.md#worker-faults) |

## One page was wrong

| It said | What holds |
|---|---|
| Every operator checks every site | Each that a certificate names has checked it, and five must. That is the brief's promise |
| A certificate, or a revocation, comes with the next batch | With one of the next two, as the brief says |
| An operator keeps what it saw for every yes | Until it loses its disk. It can then say yes by its own seal |
| A lost disk breaks no guard against a second head | Such an operator is one of the two that may be faulty |
| The founding policy file will always do | For drafting and for a restart. After a lost disk, the runbook's current file |
| A finalized order can be polled anywhere | Once it has its receipt |
| Two different lists of the causes of a 503 | Both had gaps |
| A challenge's turn comes within 200 s | A door takes a new order only while it expects that. It is no promise |
| A challenge is tried once | It gets one result. Retries and shared visits lead to it |
| A certificate can be collected for 7 days | Natively. Its ACME order is kept for less |
| `listen.memory_mib` bounds all that the public holds, and the process stays under 1 GiB | It bounds connections, and 1 GiB is the collector's aim |
| Polls beyond the room are answered at once | They are answered late |
| `observations_mib` bounds all observations | Only notes on failures |
| No setting changes a batch | Settings change verdicts, and not the tally |
| An update is at most 18 kB | Under 20 kB, without revocations and amendments |
| Traefik renews in time with 2 days left | The timer fails at three, so the page gives the setting for ten |
| `rebuild` finds the newest certificate | With `--name`, a lying index can make it an older one |
