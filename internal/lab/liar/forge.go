package liar

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/protocol/native"
	"github.com/lantern-trust/lantern/internal/protocol/seal"
	"github.com/lantern-trust/lantern/request"
)

const (
	// victim is the name that every liar would like a certificate for.
	victim = "bank.test"
	// maxCopied is how many of a batch's parcels are copied for swapping.
	maxCopied = 4
	// A flood is so many full parcels, so often.
	floodParcels  = 2
	floodInterval = 200 * time.Millisecond
)

// A forger is a Script as it makes up requests.
type forger struct {
	forged   bool // in this batch
	copied   int  // parcels of this batch
	floodDue time.Time
	floods   int
	ballast  []seal.Item
}

// attacker returns a key that all liars share, and its SubjectPublicKeyInfo.
func attacker(purpose byte) (ed25519.PrivateKey, []byte) {
	key := ed25519.NewKeyFromSeed(slices.Repeat([]byte{purpose}, ed25519.SeedSize))
	spki, _ := x509.MarshalPKIXPublicKey(key.Public()) // It knows Ed25519.
	return key, spki
}

func attackersKey() []byte {
	_, spki := attacker('k')
	return spki
}

// isForged reports whether a liar made r, which always has something of the attacker's.
func isForged(r *request.Request) bool {
	return bytes.Equal(r.Key, attackersKey()) || slices.Equal(r.Names, []string{victim})
}

// asAttacker signs requests with the attacker's account. Their proofs are then
// good, and only validation stands in their way.
func (s *Script) asAttacker(requests ...*request.Request) []*request.Request {
	key, spki := attacker('a')
	for _, r := range requests {
		r.Account, r.Method = spki, request.HTTP01
	}
	if request.Sign(s.operator.Policy(), key, requests...) != nil {
		return nil
	}
	return requests
}

func (s *Script) items(requests []*request.Request) (items []seal.Item) {
	for _, r := range requests {
		items = append(items, seal.Item{Request: r, ID: r.ID(s.operator.Policy()), Stamp: s.tip.Batch})
	}
	return items
}

// forge has every operator check some requests, and then packs and seals them whatever was said.
func (s *Script) forge(requests []*request.Request) {
	if len(requests) == 0 {
		return
	}
	s.operator.Submit(requests)
	stage{s}.After(2*s.operator.Policy().Tick(), func() { s.liar.Pack(s.items(requests)) })
}

// forgeEntry asks for a name that the attacker does not control.
func (s *Script) forgeEntry() {
	if n := s.tip.Batch; !s.forged && s.tell(n, scenario.AddEntry) {
		s.forged = true
		s.forge(s.asAttacker(&request.Request{Batch: n, Key: attackersKey(), Names: []string{victim}}))
	}
}

// exploit takes a parcel from its door, and reports whether it is an honest one.
func (s *Script) exploit(c *seal.Parcel) (honest bool) {
	if isForged(c.Items[c.Count-1].Request) {
		s.liar.vouch(c)
		return false
	}
	if c.Batch == s.tip.Batch && !c.Revokes() {
		s.forgeCopies(c)
		s.fillMemory(c.Items[0])
		s.squander(c.Items[0])
	}
	return true
}

// forgeCopies alters real owners' requests, whose sites have the challenge
// responses up. Each goes out twice: under the owner's proof, which no longer
// fits, and under the attacker's.
func (s *Script) forgeCopies(c *seal.Parcel) {
	if s.copied++; s.copied > maxCopied {
		return
	}
	for lie, change := range map[scenario.Lie]func(*request.Request){
		scenario.SwapKey:  func(r *request.Request) { r.Key = attackersKey() },
		scenario.SwapName: func(r *request.Request) { r.Names = []string{victim} },
	} {
		altered := func() (requests []*request.Request) {
			for _, it := range c.Items {
				r := new(*it.Request)
				change(r)
				requests = append(requests, r)
			}
			return requests
		}
		if s.tell(c.Batch, lie) {
			s.forge(altered())
			s.forge(s.asAttacker(altered()...))
		}
	}
}

func (s *Script) flood() {
	if s.operator.Now().Before(s.floodDue) || !s.tell(s.tip.Batch, scenario.Flood) {
		return
	}
	s.floodDue = s.operator.Now().Add(floodInterval)
	for range floodParcels {
		junk := s.junk(seal.MaxItems, 1)
		s.ask(junk)
		s.liar.Abandon(s.items(junk), s.liar.Everyone)
	}
	s.liar.Noise()
}

// fillMemory follows an honest request with all the junk that a parcel holds. Peers say yes to
// the one, and so must keep the rest until it lapses.
func (s *Script) fillMemory(bait seal.Item) {
	if s.operator.Now().Before(s.floodDue) || !s.tell(s.tip.Batch, scenario.FillMemory) {
		return
	}
	s.floodDue = s.operator.Now().Add(floodInterval)
	if s.ballast == nil {
		s.ballast = s.items(s.junk(seal.MaxItems-1, request.MaxNames))
	}
	for range floodParcels {
		s.liar.Abandon(append([]seal.Item{bait}, s.ballast...), s.liar.Everyone)
	}
	s.liar.Foretell()
	s.ask(s.junk(seal.MaxItems, request.MaxNames))
}

// ask has the peers check some requests, with no line and no end.
func (s *Script) ask(requests []*request.Request) {
	const perPacket = 64
	for some := range slices.Chunk(requests, perPacket) {
		var asks []native.Message
		for _, r := range some {
			asks = append(asks, native.Ask{Request: r})
		}
		s.tellCheckers(asks...)
	}
}

func (s *Script) tellCheckers(messages ...native.Message) {
	packet := native.Marshal(messages...)
	for peer := range (s.liar.Everyone &^ s.liar.Ring).All() {
		s.operator.Ask(peer, packet)
	}
}

// junk returns well-signed requests for names that do not exist. Short names cost most memory for their bytes.
func (s *Script) junk(count, names int) []*request.Request {
	requests, key := make([]*request.Request, count), attackersKey()
	for i := range requests {
		s.floods++
		r := &request.Request{Batch: s.tip.Batch, Key: key, Names: []string{fmt.Sprintf("junk%dx%d.test", s.liar.self, s.floods)}}
		for name := range names - 1 {
			r.Names = append(r.Names, fmt.Sprintf("x%02d.test", name))
		}
		requests[i] = r
	}
	return s.asAttacker(requests...)
}
