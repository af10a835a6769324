// Package message frames what operators send each other, and checks the
// signatures in it.
//
// A message is a version byte, a kind byte and a body. The same bytes go into
// the write-ahead log, so an operator can pass on whatever it has stored, and
// reads its own disk with the code that reads its peers.
package message

import (
	"errors"
	"fmt"
)

// Version is the first byte of every message.
const Version = 1

// A Kind is the second byte of a message. The numbers are stored.
type Kind uint8

// The kinds that earlier releases signed, which only package evidence reads. Their disks have all kinds up to 16.
const (
	Record   Kind = 2
	Report   Kind = 3
	Proposal Kind = 5
	Votes    Kind = 6
	Window   Kind = 9
)

// Amended has a [ChainRecord].
const Amended Kind = 15

// A ChainRecord proves an amendment to a peer that lacks it: see window.Chain.
type ChainRecord []byte

// The kinds that slices are made with, each with the type of its [Message.Body].
const (
	SliceParcel     Kind = 32 + iota // *seal.Parcel
	SliceReply                       // *Reply
	SliceSeal                        // *seal.Seal
	SliceBody                        // *apply.Proposal
	SliceProposal                    // *agree.Proposal
	SliceVotes                       // agree.Votes
	SliceSigned                      // *window.SignedSlice, by one operator or more
	SlicePulse                       // *Pulse
	SliceWant                        // Want
	SliceRecall                      // *Recall
	SliceHeads                       // Heads
	SliceChanges                     // Changes
	SliceOpening                     // *Opening
	SliceOffer                       // *policy.Amendment
	SliceDecided                     // *Outcome; stored and never sent
	SliceSnapshot                    // an encoded apply.State; stored, and never a Message
	SliceRecords                     // *Records
	SliceEndings                     // *Endings
	SliceGrants                      // only the Kind of a *Recall
	SliceKeptOrders                  // items of stored parcels that an endorser must keep; stored, and never a Message
)

// IsBulk reports whether a message is one of those that votes and signatures must not wait behind.
func IsBulk(raw []byte) bool {
	kind, _, _ := Split(raw)
	return kind == SliceParcel || kind == SliceHeads || kind == SliceChanges || kind == SliceRecords || kind == SliceEndings
}

// A Message is decoded, and its signatures are good, but for those that [DecodeSliced] leaves.
type Message struct {
	Kind Kind
	Raw  []byte
	Body any // aliases Raw
	// Revision is that of the policy that it was read under. A later one may give a batch other keys.
	Revision int
}

// Join frames a body.
func Join(kind Kind, body []byte) []byte {
	return append(append(make([]byte, 0, 2+len(body)), Version, byte(kind)), body...)
}

// Split undoes Join.
func Split(raw []byte) (Kind, []byte, error) {
	if len(raw) < 2 {
		return 0, nil, errors.New("message is cut short")
	}
	if raw[0] != Version {
		return 0, nil, fmt.Errorf("message has version %d, and this release reads %d", raw[0], Version)
	}
	return Kind(raw[1]), raw[2:], nil
}
