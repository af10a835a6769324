# One address can spend a door's saved room for compromised keys (open)

**Found by** a model's reading of [the design](../../decisions/stolen-keys.md). It takes 7,000 certificates for each door.

**Tried.** An address may owe only twice what is left of the room. The keys that a provider then lists at one door, after strangers have taken all that they can:

| Strangers' addresses | 0 | 1 | 2 | 3 | 5 |
|---|---|---|---|---|---|
| With the cap | 5,124 | 1,710 | 572 | 192 | 24 |

Without it, a provider lists about 7,700 alone, and three after one stranger. So every true breach would lose a third of its keys, and an attacker would need three addresses in place of one. It was not kept.

**Why no rule at a door cures it.** Until a second party comes, a stranger's 7,000 listings are the same calls as a provider's: each is signed by a certified key, and covers all of its account's certificates.
Whatever is kept back from the first is kept back from a true breach. The room itself is as large as a list allows.

**Tests.** `TestKnownBugOneAddressSpendsTheSavedRoomForKeys` is expected to fail.

**Cost.** None, since no cure was kept.
