// Package order has the rules by which operators handle ACME orders together, as
// a state machine with no I/O, clock or goroutines. A [Machine] takes events, and
// [Machine.Ready] returns what must be stored, sent and checked, as plain data.
//
// Every operator plays two parts. As a front door it makes orders for its
// clients, asks all operators to try each challenge, and decides when to say
// "valid". Nobody trusts it. As a responder it tries challenges itself, and later
// endorses the finalized order from its own results alone.
//
// Three links tie a certificate to its owner, and each responder tests all of them:
//
//   - The order's ID hashes the CA, the account key, the names, the next batch,
//     the front door and the hash of a recent window, so it cannot be dated ahead.
//   - Each challenge's token derives from that ID, so no response on a site or
//     in DNS serves any other order.
//   - The finalize request is signed by the account's key, and covers both that
//     ID, in its URL, and the subject key, in its CSR. See [VerifyProof].
//
// The scripts in testdata follow an order and an account through, message by message.
// Package account has the rules for accounts.
package order
