# A door that was catching up refused its owners

**Seen.** In [the reissue](../../decisions/reissue-figures.md#the-reissue), two doors needed 41 and 47 s to catch up, and 6,273 owners exited at a 503 for a new account or order.

**Cause.** A door was closed while its core was recovering or 16 slices behind, just as when it had no quorum. It held a new order for 20 s, and after a minute of being closed it refused accounts and orders at once.
But a new order needs no recent slice. Accounts are asked of a quorum, and an order may name the window before the newest.

**Fix, at 9e5f4808.** A door that reaches a quorum takes accounts and orders while it catches up. Its line gives no turn until then, and no order becomes ready, so clients wait at their challenges.
If that lasts, the line's own forecast refuses new orders, as in an overload.

One check at a new order does read the slices: whether the account's key has been revoked as compromised. No endorser repeats it, so the door now does, at finalize.

| Not chosen | Why |
|---|---|
| Hold each call for its 20 s | A returning client makes one or two calls up to its order, which is less than the catch-up |
| Send clients to another door | certbot, lego and dehydrated keep an account for each server |

**Left.** An order that was ready before the fault, and is finalized while its door is over 25 s from having caught up, still gets 503. So does a new order at a door that is fetching a lost index of requests.
That run's 69 refusals at finalize and 25 losses at challenges were not traced.

**Tests.** `TestADoorThatIsCatchingUpTakesOrdersAndHasThemWaitAtTheirChallenges` and `TestAnAccountKeyThatTheDoorFindsListedOnceItHasCaughtUpFinalizesNothing`.

## A redirect in place of the 503

A new account, and the finalize of a ready order, must wait until the door has caught up, and a call can be held for only 25 s. certbot and lego follow redirects.
So at that deadline they get a 307 to the same URL, and the call's nonce is good again, for up to 90 s. Real certbot 2.1 and lego 4.9 repeated their calls at a mock that did so.

| Not chosen | Why |
|---|---|
| Answer finalize with `processing` | That promises a certificate |
| `badNonce` | certbot repeats only once |
| Redirect every client | dehydrated does not follow, and others repeat after a 503 by themselves |

**Test.** `TestCertbotAndLegoOutwaitADoorThatCatchesUpForOverAMinute`.

**Cost.** The two are known by their `User-Agent`. [A later fix](a-slow-door-ends-stock-clients.md) covers dehydrated, and doors with workers.
