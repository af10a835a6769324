# A peer that never answers held up a refusal

**Fixed.** At dae14858, `sim --amend --revoke` failed on seed 9600926: a native request with a short entry waited 31 s for its answer.

A liar had validated the entry and would not sign it. A second liar sent pulses and answered no parcel. The request's key was then listed.
The door packed the request again, and five operators said a final no within 25 ms. But a door keeps a parcel that gains nothing for four times its wait, in case the silent ones are only slow.
That was 20 s here, although no answer could have changed the outcome. The parcel before it had been kept for 11 s, until the close, for a yes that could have mattered.

**The fix.** The longer wait applies only while the final noes leave a quorum for some request of the parcel (`mayBeEndorsed` in `slicer/sealer.go`).
With the fix switched on from that batch, the same run answers 5 s after the noes. `TestAPeerThatNeverAnswersDoesNotHoldUpARefusal` has the case.

The first wait stays. A door that gave it up for one who says "not yet" would let liars keep a slow operator out for good.
