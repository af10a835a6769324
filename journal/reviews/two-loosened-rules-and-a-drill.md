# Two loosened rules of the checker, and a drill

A model that wrote none of the three changes compared each with its promise and with the product's own rule. All three allowed more than the promise. Each new case failed before its rule was tightened.

| Change | What it allowed beyond the promise | Now |
|---|---|---|
| c4311f61 let two noes reject a request while a seat is empty (`P4/no-reason`) | That is right: four of six are no quorum. But it counted anyone's no. With the no of the operator that had left, one member's was enough | The other members must be short of a quorum, in a batch that was open between the request and the answer. A batch counts as open until its window was seen, since a door goes by that |
| 178dd262 let an ACME order with an entry get more until it expires (`P1/replayed`) | The first entry, and native requests, are held to the lifetime as before. But the expiry went by the last signature on a window. One liar, or one operator that came back late, put it off without limit | It goes by the third last, as `logstore.SignedAt` does, or by when the window was seen if that is later |
| d5f4be68 had the witness drill wait for the first window | The drill had found a wrong answer: before that window, `audit --witnesses` passed with no cosignature. The wait hid it | [The audit is fixed](../decisions/outside-witnesses.md), and the wait is gone. `TestWitnessesAreDemandedBeforeTheFirstWindowToo` does not depend on timing |

No recorded run has an empty seat, so the first rule's test gives a policy of seven a quorum of six.

## A model in the simulator was wrong

From 0d8e1524, which prunes parcels sooner, seed 815220024 with `--amend --revoke` left an order short. Five operators had written its parcel until slice 71. A later proposal listed it again, and they wrote it once more, until slice 17.
The simulator's write-ahead log went by the last copy, and so hid the parcel from slice 32 on. The real one keeps each copy for its own time, and drops segments only from the oldest.

The model now goes by the longest, as it already did for requests. `TestASecondCopyDoesNotShortenAnEntrysLife` shows that of the real log. The product did not change.
