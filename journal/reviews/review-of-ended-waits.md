# Review of two waits that now end

Someone who did not write `bff16af3` read its changes to the door and the client. Nothing was run, and no fault was found.

| Change | Why it is safe |
|---|---|
| A door rejects a native request that has a short entry, once three operators have said that its key is listed or its entry revoked | One of three is honest. Other final noes do not count for a request with an entry, and orders and held requests are left alone |
| A client takes a certificate, an inclusion or a revocation from an expired batch as a claim that the request has expired | It is weighed like the claim `expired`, which an operator could already make |

The comment on `isHopeless` says that a held request ends only by its stamp. It now ends when a quorum has renounced it, and the code is right for both.
