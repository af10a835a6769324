# A restarted door said `included`, without the certificate that it had given

**Found by** a model-run test of suspected faults. It lasted 0.2 to 0.8 s, while two returning peers caught up.

**Cause.** Whether signatures are spread rests on the peers' latest pulses, which a start forgets.

**Fix.** For a complete entry from before the end of its recovery, the door says `tryLater` until it knows again.

**Tests.** `TestACertificateIsNotTakenBackWhilePeersCatchUp`.

**Cost.** None.
