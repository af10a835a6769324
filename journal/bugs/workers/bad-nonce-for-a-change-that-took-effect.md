# A key change that took effect got `badNonce` after its core's crash

**Found by** a model-run test of the core, with workers behind HAProxy: 10 of 10 calls whose core was killed while they waited. Only the new key then worked. No stock client was tried.

**Cause.** The worker offers its unanswered calls to the next core, which does not know their nonces.

**One fix was coded, and not kept.** A client that signs the call again, as `badNonce` asks, gets 200.

| Option | Fault |
|---|---|
| The worker says 503 | It ends the stock clients that now sign again and succeed |
| The core answers a repeated change whatever its nonce | Built. The call gets 200, but so does a replay: in a test, another client sent the same bytes a batch later, and read the account's contacts. Every operator keeps those bytes, and they are in the proofs of some orders |
| The worker tells the core that an earlier one had the call | Left to try. It needs a new field on their link |

**Cost.** None.

**Since fixed.** Now that [accounts come from the log](../../decisions/accounts-from-the-log.md), a change that the log has gets 200 whatever its nonce. `TestAKeyChangeThatTookEffectGets200FromTheNextCore`.
