# A good request that was sent in an upgrade's pause was rejected

**Found by** the check of the promises, twice. The request stayed `pending` for two closes, and was then rejected with one yes and no noes.

**Cause.** A request is held where three operators are known to have had it. One from the pause has no receipt, so some know that and others do not. Two things then went wrong.

- An endorser said "not yet" whenever its view differed from the door's. With three on each side no parcel got five yeses.
- A door that held the request answered `pending` and asked nobody. So those that did not hold it never checked it.

**Fix.** An endorser judges a native request as it knows it, whatever the door says: a holder by the held requests' last batch, and any other by the request's lifetime. So nobody says yes after it has
called the request rejected or expired. A door asks the others about a held request that is sent again. ACME orders keep the strict rule, since being held lets any door pack one.

| Option | Why not |
|---|---|
| Hold what any one peer lists | A liar could revive expired requests, and pass its ration |
| Pack as held only after the lifetime | Holders must still take an ordinary item, so it needs this rule too |

**Tests.** `TestARequestSentInThePauseDoesNotWaitForItsHolders`, `TestAHeldRequestThatIsSentAgainIsAskedAbout`.

**A first try was wrong.** It also said yes to a liar's item whose own stamp no slice could take. The simulator's second reading of the rules found that within 24 seeds.
