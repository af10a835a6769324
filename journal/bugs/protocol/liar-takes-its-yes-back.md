# A liar took its yes back after the receipt

**Found by** the simulator, in 2 of 4,260 seeds.

**How it showed.** One honest operator could not check, so a request needed a liar's yes. It got its receipt, and was rejected.

**Cause.** The door counted every yes that it had seen, and a cut has only those that reports lead to. A liar could show a longer fork, show its yes to the door alone, put it in a lane that the cut does not read,
or date it so that it was too old by the close. ACME's finalize and revocation counted in the same way.

**Fix.** [A yes counts once five operators are bound to report it](../../superseded/sure-yeses.md). That entry has the options and the cost.

**Tests.** `TestALiarTakesNoYesBackAfterTheReceipt`, `TestWhichYesesBackAReceipt`, `TestALongerForkHidesNoYesFromAReport`, `TestWhichForkIsFollowed` and `TestNoReceiptOnAYesThatCanBeTakenBack`.
The simulator no longer excuses such a rejection in any seed.

**Rejections with only two noes.** A model-run test once saw 17 of those after receipts, beside a liar that forked a no. We could not repeat it in 56 simulated runs with the lab's liars. The code allows two ways:

- The fork of a no is a yes. The door counts that as the fifth, and the cut has only the no. That is this bug.
- The door counts the forked no as the third, and in the cut the yes of the other fork beats it. The receipt then foretold a rejection, and one came. It takes an honest no, and the client makes a new request.
