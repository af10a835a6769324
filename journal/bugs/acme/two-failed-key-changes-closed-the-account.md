# Two key changes that had both failed closed the account

**Found by** a model's reading of [the fix for one](failed-key-change-closed-the-account.md). It takes two cuts, each just after a change's promises.

**Cause.** An operator with two changes stood by neither, so neither was ever backed.

**Fix.** It stands by the one with the least new key, among those that it promised while it knew of no end of the old key. It notes that beside the promise, and only once it has copied its peers' endings.
It answers with that change alone, so no message is new. A door's question then settles it. Until then the account gets 503, and not 401. An operator that backed the other comes along once five back the winner.
A read of the account under a new key confirms that key first, since its owner will drop the rest.

| Option | Judgement |
|---|---|
| The least key, promised or not | Built. Nobody backs a change that an earlier release confirmed, so a liar with the former key and a lesser new one took the account: `TestAThiefsLesserKeyDoesNotBeatAChangeThatNobodyBacks` |
| Count a rebuilding operator's promise | Built. The same test fails |
| The promises as they were stored | They do not name the old key, and anyone can get one by naming another |

**A hole in that.** Random runs of three failed changes, with restarts, left some accounts waiting with all seven up. A door that alone backed a change offered it to nobody. It now does at each question: `TestAQuestionAtTheOnlyBackerSettlesADispute`.

**A sibling.** The key of a beaten change got 401 at `newAccount`. It gets 409, or `accountDoesNotExist`.

**Tests.** `TestOfTwoChangesThatBothFailedOneStands`, `TestOfThreeChangesThatAllFailedOneStands`, `TestTheBackerOfABeatenChangeComesAlong`, `TestTwoKeyChangesThatBothFailedLeaveTheAccountOpen`, `TestAKeyThatHasReadItsAccountOutlastsAFailedChange` and `TestADoorWithAFailedChangeGoesByTheConfirmedOne`.

**Cost.** 43 bytes for each promise. Honest operators can now back different changes, if both were promised and met before either was confirmed. Only one can be settled, but two liars can then help to confirm it and fall silent, which leaves two honest operators waiting.

**What remains.** It takes five that promised the lesser key, as a test showed. Four are what a thief can get, from two liars and two that missed the true change.
A promise in the second after a start does not count. Of 1,500 such random runs, 983 had a dispute, ten of those stayed unsettled, and none lost a confirmed change.

**Since fixed in full.** Now that [accounts come from the log](../../decisions/accounts-from-the-log.md), the first change in the log stands.
