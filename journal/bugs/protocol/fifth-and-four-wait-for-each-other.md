# A fifth operator without its log and four restarted ones waited for each other

**Found by** two model-run tests, of the core and of the runbooks. In a log that began under an earlier release, two operators were down and four had restarted.
The fifth started on an empty disk, or without `log/`. Nothing was published until a sixth returned.

**Cause.** A cycle of three waits. The fifth starts its core only once it has the batches before slice 0. The four serve no log until they have recovered, and that takes the fifth's pulse.

**Fix.** An operator's follower sends `Lantern-Any-Age`, for which a peer serves the log that it has, tip included. The follower verifies all of it, and concludes nothing from a tip's age.
The public still gets 503. The tip is `no-cache` and varies by that header, so no cache passes it on. Serving only numbered windows, as both reports proposed, would not do: the follower learns of windows from the tip.

**Tests.** `TestAnEmptyOperatorCopiesTheLogOfPeersThatHaveNotRecovered`.

**Cost.** A proxy in front of an operator must pass the header on, as they do by default.
