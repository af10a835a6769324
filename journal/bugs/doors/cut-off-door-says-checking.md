# A door that was cut off kept saying `checking`

- **Found by** an independent reading of [receipts after verdicts](../../superseded/receipts-after-verdicts.md).
- **How it showed.** A door lost its peers while it withheld a receipt. It answered `in_line` until the request expired, so a client that stayed, as documented, never had a receipt.
- **Cause.** A door that has a request's receipt ignored why it was closed.
- **Fix.** Unless only its share is full, a closed door gives its reason, as a plain `tryLater`. It keeps the receipt.
- **Test.** `TestOnlyADoorThatHearsVerdictsKeepsItsCallers`.
- **Cost.** The next door makes a second parcel.
- **Left.** A door that hangs after it has said `checking` costs this client 21 s, as one that hangs with a line does. Shorter calls would have every owner of a slow site call twice a second.
