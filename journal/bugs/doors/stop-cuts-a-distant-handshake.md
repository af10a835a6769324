# An orderly restart cut a TLS handshake that paused for 750 ms

**Found by** an independent test of the clients. Three restarts of a door ended six of six acme-tinys that were 800 ms away.

**Cause.** A stopping server closed each unreserved connection that had been silent for 750 ms, even one whose first call was still to come.

**Fix.** A connection that has carried no call may be silent for 3.5 s, like one in a reserved place. That holds without TLS too, where the first packet may be lost.

**Test.** `TestAStopWaitsForADistantHandshake`.

**Cost.** A new connection that stays silent holds a stop for up to 3.5 s, not 750 ms. The limit on the whole stop is as it was.
