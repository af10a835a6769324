# One operator planted contacts

**Fixed, but for the days after an upgrade from the first release.** Earlier releases' contacts have no signature, and an operator with no record of a key took them from the first peer.
So a lying door could add contacts to any account that registered without: `TestTwoLiarsPlantNoContactsWhereThereIsNoRecord`.

**The fix.** Three members must give the same. That rule was there for the answers of one round, and now covers feeds too. A record keeps a hash of each peer's last word until then, since feeds come at any time and across restarts.
The hash includes the policy in force, so retired keys count for nothing.

| Option | Fault |
|---|---|
| Take them only in a round | They would be lost once five operators had been rebuilt, unless the owner had read them in between |
| Begin a round when a feed has some | A liar could fill the queue of questions, which goes ahead of registrations |

The cost: a rebuilt operator writes each old account three times, from three feeds' budgets.

**What has no cure.** The first release kept an account at one door. That door's word and a liar's are the same bytes, so either both are taken or true contacts are not copied.
One peer's word is taken while the log has live batches of format 1, which is 14 days by default. A consortium that began later never takes it.
