# A lying door could fill its peers' memory with checks that it had dropped

**Found by** reading. A drop gives the door its budget back at once, but the validator let go of the job only at the head of its queue.
Behind a door's own slow checks that takes hours, in which it can ask and drop without limit.

**Fix.** Every three seconds a pool drops what is unwanted, wherever it stands. Keeping the charge until the job had left was the other way, but under a flood of junk an honest door
drops many, and would then be refused good requests.

**Left.** A check that has had an attempt, and is dropped while it waits for its next, stays until that is due. The validator's speed bounds those, and not the door's budget. That was not measured.

**Test.** `TestUnwantedTasksLeaveFromBehindThoseThatWait`. Planted as `dropped-checks-stay-queued`.
