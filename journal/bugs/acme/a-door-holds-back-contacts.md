# A lying door holds back contacts

**A limit.** A door dates a nonce ahead, keeps the contacts that the owner signs with it, and releases them when that date comes. They replace any that the owner set in between.
The bytes are those of an honest change on that date, since a stock client signs whatever nonce it gets. `TestALyingDoorCanHoldBackContactsThatTheOwnerHasSigned` pins it.

A window's hash in each nonce would shorten the delay to a period or two, and not end it. Every operator would also need old windows for ever, to check contacts that it copies.
The contacts are ones that the owner signed, Lantern sends nothing to them, and the owner's next change stands. The same door could [close the account](../../../docs/design/threat-model.md#limits-that-have-no-cure).
