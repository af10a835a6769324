# Trying to break the fixes for operators and ACME

A reader who wrote none of them read their diffs, and ran seven real processes in a network namespace, beside those of `7b43e8ed`.

## Found

- [During an upgrade, key changes held up every other account at their door](../bugs/acme/a-claim-holds-up-other-accounts.md). Fixed.
- [A key change that had waited for promises closed its account](../bugs/acme/a-waiting-key-change-closes-the-account.md). Fixed.

## Run, and sound

| Tried | Seen |
|---|---|
| Accounts of `7b43e8ed`: live, changed and deactivated | All kept their state. An operator that had stored promises also ran again at `7b43e8ed` |
| A key change with three upgraded, then five | 503 at an upgraded door, and the same change then passed at an old one. With five, 200 |
| Two accounts race for one key at two doors, 120 times | Never two winners. Both lost in 4, and every account still worked |
| CAA forbids: the right response, a wrong one, one that is given up, and another account's | Only the first could revoke, and only with five upgraded. Its finalize got `orderNotReady` |
| Revoking a certificate of 100 longest names, with three, five and seven upgraded, and through workers | 503, 200, 200 and 200. A stranger got 403, and a call of 200 kB got 413 |
| Five such calls at a door with three upgraded, among 15 finalizes | All 15 were issued, in the same batch as 10 that went before |
| `lantern-lab sim --acme` | Seeds 910001 to 910400 passed before the two fixes, and 920001 to 921000 after |
| Observations: a file of each format after `kill -9`; then a flipped bit, a cut, a zeroed end, an empty file, and a torn frame past the mark | `doctor` named the first four kinds of damage and passed the last. `zstd -d` reads the new files |
| A real firewall, by nftables, drops one operator's port 80 | It said `failing`, `doctor` said why, the name passed, and it recovered when the rule went |
| A site that drops packets, or has no route | The name failed, and the door stayed healthy. Only the operators' host and the site got packets |
| `doctor`, with each listener moved to a taken port | It failed each time. It passed its own port at a wider address |
| `X-Forwarded-For`, against a limit of three accounts | An untrusted sender gained nothing. Ports, invented earlier hops, five spellings of IPv6 and a mapped address all counted as one client |
| Status calls for old IDs beside a finalize | 0.2 s, against 0.1 s without them |
| One of each operator's two workers is killed, and certbot starts at once | 4 of 4 were issued |

## Read, and sound

- A claim needs the new key's signature, so nobody else can tie up a key. Its record is smaller than what it costs the sender's budget.
- No CAA detail begins with a site's text, so no site can forge "the response is right". That result is a no, and has no pass.
- A packed proof is not compressed. It grows only by the request's own key and names, and by base64.
- The test of the network only ever excuses a failure, and never makes a pass.

## Limits

- A firewall that *rejects* port 80 went unseen, since on loopback every peer is within a millisecond. The manual says so. It was not run with distant peers.
- Besides the policy's hosts, that test connects to the latest eight sites that passed, when no peer shows the port open. It sends them no data.
- By reading: if all other peers drop port 80, one that refuses it and is slow at its own port looks like a firewall nearby. Failing sites then get no verdict. One peer that leaves the port reachable ends that.
- By reading: a liar that has seen a claim can register the new key. That stops no change, but one that then fails for an outage must take another key.
- No power was cut. The observations' own tests simulate that.

A wrong guess: that a packed revocation, to which earlier releases give no hold, would stall its door's lane during an upgrade. It did not.
