# A lying door can close a stock client's account

**Found by** an independent test of ACME. The door gave the account's URL as an authorization's, and lego gave that up.

**Cause.** RFC 8555 has one payload for both deactivations, and the door chooses the URL.

**Fix.** None is possible. The statement is byte for byte what an owner sends who means it, so no operator can tell them apart. Letting the key undo it would let a thief undo a real one, and deactivation is promised to be final.

**Tests.** `TestKnownBugLyingDoorClosesAnAccount` is expected to fail.

**Cost.** None.
