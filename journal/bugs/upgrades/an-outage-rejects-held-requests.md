# An outage just after the upgrade rejected requests that had receipts

**Found by** the review of the upgrade, before it was released. Its author had noted it as a limit.

**Cause.** A held request had the first batch that took any entry, and the next. After an outage the next closes empty. 250,000 held requests take minutes to enter, and the hour after an upgrade is a likely one for an outage.

| Option | Fault |
|---|---|
| Keep the stamp, and let it count for longer | The core's index forgets a batch after a lifetime, so nobody could endorse |
| End with the second batch that takes an entry or closes on time | One that closes 20 minutes late may have been down all through |
| **End when two closes in a row are on time, and move the stamp** | Chosen. The entries' requests say what earlier batches took, as they did for rejections |

An outage that covers one whole batch, and leaves both its closes within a minute, still ends the chance. So does one that lying leaders hide, by dating a close up to five minutes back.

Three smaller faults showed with it:

- An order that an operator had granted with one stamp was refused for ever with the next.
- A yes given after the upgrade was not renewed when an outage made it too old.
- A door that looked a request up before the log had the last window left it alone until its turn ended, for 15 to 60 s. Each window now ends all turns.

**Tests.** `TestAnOutageAfterTheFirstEntryCostsNoReceipt`, and the three after it. All four failed before.
`TestALateBatchThatHasAnEntryIsTheStamp` wanted the stamp of a request with no entry to stay. `TestAStampStaysWithItsEntry` wants that of the entered one to.
