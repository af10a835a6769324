// Package acme lets stock RFC 8555 clients obtain certificates through a front
// door that may lie.
//
// An operator's [Service] has two parts. The front door speaks ACME to clients,
// and is trusted by nobody. The witness is the operator's own eyes: it checks a
// challenge when a front door relays the client's signed request for it, and
// later judges the finalized order from its own results alone.
//
// Three links tie a certificate to its owner, and each operator checks all of
// them for itself:
//
//   - The order's ID hashes the CA, the account key, the names, the next batch,
//     a salt and the hash of a recent window, so it cannot be dated ahead.
//   - Each challenge's token derives from that ID, so no response on a site or
//     in DNS serves any other order.
//   - The finalize request is signed by the account key, and covers both that
//     ID, in its URL, and the subject key, in its CSR. See [VerifyProof].
package acme
