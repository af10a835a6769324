# At a door that was cut off, a replaced key read orders and ruined a ready one

**Found by** a model-run test under faults. Ten seconds after a key change elsewhere, the old key's finalize got 503, but bound the order to its own key. The owner's then got 403.

**Cause.** Calls about an order trusted the door's copy of the account at any age. Finalize took "no quorum" for a yes.

**Fix.** They need the lease or a quorum's word, and are held until their deadline. A client that only waits, for a challenge under way or a finalized order, is still answered.

**What failed.** Demanding a quorum's word in every case lost all 500 owners of `TestBurstAtADoorThatHardlyReadsLosesNoOwner`. Sparing only a door with a backlog of questions lost 50. So a door whose core is confirmed by a quorum, and whose question has gone unanswered for 5 s, still goes by its own copy. A former key can bind an order there, and gets no certificate.
Gating the start of a challenge lost real certbot in a cut of 45 s, which `3e43c57d` had served. So a pending order is spared after 5 s: `TestAnOrderOutlastsACutBeforeItsChallenge`.
That let a former key spend a pending order's challenge. A start that cannot be confirmed is now stored with its key, and says `processing`. It is tried once a later call shows that the key still acts for the account, and is otherwise pending again:
`TestAFormerKeySpendsNoChallengeAtADoorThatIsCutOff`. That costs a new part in the stored order. An owner who starts a challenge in a cut, and then changes its key, must start it again.

A former key can still read a pending order there, as a test showed. The door sees the same whether or not the key has changed, so to refuse that is the attempt that lost certbot.

**Tests.** `TestAFormerKeyHasNoUseOfAnOrderAtADoorThatIsCutOff`. The script that found it also counted reads of the finalized order and its certificate. Those are public, and are still served, so it was rerun without them.

**Cost.** With no quorum for over 20 s, reading an order that is ready or has failed gets 503.

**Since fixed in full.** Now that [accounts come from the log](../../decisions/accounts-from-the-log.md), every signed call needs the lease. `TestAFormerKeyReadsNoOrderAtADoorThatIsCutOff`.
