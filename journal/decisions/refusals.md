# Refusing a domain or an account

**Problem.** An operator can be ordered not to certify a name, or meet an account that abuses it. Its only means was to break its own resolver for that name, and the owner was then told that the site had failed.

| Option | Judgement |
|---|---|
| A list in the policy | It needs five approvals and two closes, and one operator's court does not bind the others |
| Refuse at the front door alone | The owner uses another door, and the operator still validates the name |
| Refuse to sign a slice that has the name | Three operators with different lists would stop the log |
| **Say no as a validator: at the door, at the check, and again at the endorsement** | Chosen. The operator is never named in that entry, and three refusals stop it |

- The list is in `config.toml`, which is already read again for a customer's limits. A file of its own would have been a second way to reload. Workers need nothing, since only the core applies the rules.
- The challenge is refused, and not only the endorsement. A door stops counting an operator that passes an order and then gives no yes.
- The problem is `rejectedIdentifier` for an account too. Clients take `unauthorized` for a wrong response, and advise the owner to mend its site.
- An account is matched by its URL as well as its key, so a key change does not escape. A new account does.
- Native revocations are never refused.

**Tests.** Those of `internal/validate/refusal_test.go`, and `TestARecordServesUntilThreeOperatorsRefuseItsDomain` on real processes. No test has a worker.
