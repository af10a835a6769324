# dns-persist-01

**Problem.** To renew, a provider had to change each customer's site or zone. The method that avoids this exists in two forms that do not mix: the Baseline Requirements and lego have `accounturi`, and draft -04 and acmez have `accountdigest`.

| Question | Choice | Not taken |
|---|---|---|
| Which form | `accountdigest`. The challenge lists its issuers under both drafts' names, so lego works if its owner adds a digest beside its record | Both, which came first. With `accounturi`, [one lying door gets the domain](../bugs/validation/a-door-dictated-a-persistent-record.md) |
| An account has seven URLs | Any of them counts, as for CAA. A digest is compared with each | One shared URL, which no stock client would hash |
| A parent's record | Each operator climbs from the name to the domain below a public suffix, private ones included | The client's `ancestorDomain`. It would be a field in each ask and stored order, and a native request has no room for it |
| Nothing may be issued after `persistUntil` | The record must outlast a pass, which is eight hours | An end for each pass, in every store and in the endorsement |
| Its parser | That of CAA's issue values, whose syntax it shares | |

The climb accepts more than the draft does: a parent's record counts although the client did not name it. That record still names the account, and says `policy=wildcard`.

**Tests.** lego 5.6 gets a wildcard on real processes, and `lantern request` a subdomain. The digest is checked against the draft's example, and with no stock client. The lab's simulated owners do not use the method.
