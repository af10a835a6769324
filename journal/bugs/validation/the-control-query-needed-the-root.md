# The resolver's control query needed the root's servers

**Found by** reading. The gauge asked for the root's NS records, as something that is always cached, and `deploy/unbound.conf` keeps nothing for over 10 s.
With a real unbound whose name servers were all silent, the pace fell to 32 names a second, though the resolver had dropped nothing.

**Fixed.** The control asks for the address of `localhost.`, which a resolver answers by itself (RFC 6761). Any reply counts, so one that refuses it will do too. The pacing is unchanged.

**Test.** `TestSilentNameServersDoNotSlowThePace`.
