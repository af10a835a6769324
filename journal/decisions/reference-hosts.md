# Telling an operator's own firewall from a site's

**Problem.** A connection that fails looks the same whichever end is at fault. The operator guessed from the sites that had passed: their ages, their networks, and which had no route.
Owners close their ports once they have passed, so that guess was wrong both ways. [A fresh operator blamed good sites for its firewall](../bugs/validation/own-router-blamed-on-sites.md), and
[one site with no route made a quiet one `failing`](../bugs/validation/limits-of-the-host-rules.md).

**Decision.** Ask hosts that no owner controls: those of the other operators' URLs. Each is tried at the port that failed, and then at its URL's own port, to compare.

| The best that any shows | Whose fault |
|---|---|
| It accepts, or refuses in about the time of its own handshake | The site's |
| It is refused in under half of that time, so by something nearer | The operator's |
| It is silent, and answers at its own port | The operator's if the site was silent too, and otherwise the site's |
| It answers at neither | The operator's |

The latest eight sites to pass can still clear the operator, and never accuse it. Each port, and silence apart from other errors, has its own state, so a closed port 443 excuses nothing at port 80.

| Not taken | Why |
|---|---|
| Well-known hosts of other companies | A CA's verdicts would depend on strangers, who would also get its probes |
| An option that lists hosts | Those who need it would not know until a site had been refused |
| Only the URL's own port | A firewall that closes port 80 alone is the commonest case |
| Every operator listens on port 80 | It would take the port from the client that renews its own certificate, and a refusal does as well |
| Any refusal is an answer | An operator's own firewall may reject |
| The operator's own host as one more | It is behind the same firewall, and would always clear it |

**Limits.** If every other operator drops port 80, and the latest sites have closed theirs, nothing tells the two apart. A silent site then gets no verdict, which is never a wrong one; the log and `doctor` say why.
A firewall that lets the port through only to the other operators is not seen. Nor is one that rejects, if another operator is within a millisecond.

**Tests.** `TestWhatReferencesShow`, `TestAnOperatorsOwnFirewallRefusesNoGoodSite`, `TestASiteWithNoRouteLeavesAQuietOperatorHealthy`. Those use a fake dialer. Once, on seven real processes, nftables dropped the port for three: they gave no verdict, `doctor` named the fault, and the certificate came when the rule went.
The tests of the old guesses went with them.
