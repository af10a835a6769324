# Revoking with authorizations alone

RFC 8555 lets an account revoke a certificate if it has valid authorizations for all its names. The release asked for a newer
certificate instead, since only the log could show control to the other operators.

But each operator has tried those challenges itself, and keeps the results. It lacks only the orders' IDs.

| Where to put them | Trouble |
|---|---|
| The salt | `request.Parse` refuses one in such a revocation |
| The warrant | It has room for one order, and authorizations may be in several |
| An unsigned member of the JWS | A request's ID does not cover its proof, so a liar could race the door with a copy that cites nothing |
| **That member, with its hash in the warrant** | Chosen. A copy that does not match gets no hold |

Two costs. An operator of the release gives such a request no yes, so it is rejected while three still run the release. And a name's
former owner can revoke the new owner's certificate until its own authorizations expire, as the RFC has it.

Renewal information had a like gap: it knew nothing of a revocation until the close. Asking every client back each hour would
multiply those calls by six. So each operator marks the entries of the revocations that it sees in a table of 65,536 places. A
false mark, from a shared place or a stranger's request, costs one early call.
