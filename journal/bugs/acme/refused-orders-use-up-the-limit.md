# Refused orders used up the account's limit

**Found by** an independent test of the ACME fixes. Ten orders of 100 names got 503 at a door that was cut off. Afterwards the account had no order, and got 429.

**Cause.** The door charged for an order before it asked a quorum about the key.

**Fix.** It asks first. Want of a quorum also [refuses no order](short-cut-ends-stock-clients.md) at that step.

**Test.** `TestFormerKeySpendsNoneOfTheAccountsAllowance`.

**Cost.** An order that is over its limit takes a round among the operators, as a read of the account does.
