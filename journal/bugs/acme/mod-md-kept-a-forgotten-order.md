# mod_md never renewed once its door had forgotten its order

**Found by** a model-run test of stock clients. After the door lost its disk, or the order grew too old, mod_md polled the same order at every try, also across restarts.

**Cause.** It drops an order at the problem `unauthorized`, and ours was `malformed`. If the order was issued, it first reads the authorizations, which only the door had.

**Fix.** That 404 has the type `unauthorized`. A finalized order's authorizations are `valid` for mod_md at any operator. Other clients still get 404, since they may have deactivated one.
`TestAnyOperatorServesAFinalizedOrder` shows both. The real mod_md now renews in all three cases.

**What failed.** `unauthorized` for the authorization too: mod_md kept the order.

**A door that is lost for good.** mod_md dials only its address, so no operator saw the call. That is fixed as far as it can be: once an amendment has removed the operator, [a survivor takes over its host name](../../decisions/one-name.md). `TestASurvivorAnswersForTheOrdersOfARemovedOperatorAndNoSooner` shows it. Until then mod_md still waits.

**Cost.** A client that matched the old type sees another, with the same status.
