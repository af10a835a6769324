# Peers whose resolvers failed counted as spares

**Found by** a model-run test of the routes.

**Cause.** An operator did not tell its peers of that fault.

**Fix.** It does, once it is sure. What sites do cannot make it so.

**Tests.** `TestPeersAreToldOfAResolverThatFails`.

**Cost.** None. It already offered no room.
