# A download at a door that was catching up got 503

**Found by** a model's test of a lead. The order was another door's, as when a client follows the consortium's name. After 25 s certbot, lego and dehydrated got 503, at which they exit without their certificate. At the order's own door they were sent round again.

**Cause.** No call about another door's order was [repeated](a-slow-door-ends-stock-clients.md), since a finalize cannot succeed there. But a read can.

**Fix.** Reads are repeated at any door, for the same 90 s.

**Test.** `TestADownloadOutlastsACatchUpAtAnyDoor` failed for all three. It runs on a simulated clock, and no real client was tried.

**Cost.** If the door does not catch up, the client gets its 503 after 90 s, and not 25.
