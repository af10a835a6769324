package liar

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/scenario"
	"github.com/lantern-trust/lantern/internal/protocol/lane"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/request"
)

const (
	// victim is the name that every liar would like a certificate for.
	victim = "bank.test"
	// maxForged is the most forged parcels in a batch. One record must have room
	// for a yes on every request in them.
	maxForged = lane.MaxVerdicts / lane.MaxParcelRequests
	// maxCopied is how many of a batch's parcels are copied for swapping.
	maxCopied = 4
)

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
func (l *Liar) asAttacker(requests ...*request.Request) []*request.Request {
	key, spki := attacker('a')
	for _, r := range requests {
		r.Account, r.Method = spki, request.HTTP01
	}
	if request.Sign(l.policy, key, requests...) != nil {
		return nil
	}
	return requests
}

// pack invents a parcel of batch n, and sends it to all.
func (l *Liar) pack(now time.Time, n uint64, requests []*request.Request) (*lane.Parcel, []byte) {
	body, _ := lane.Pack(l.self, n, now, requests)
	parcel, _, err := lane.ParseParcel(l.policy, body)
	if err != nil {
		return nil, nil
	}
	l.broadcast(message.Join(message.Parcel, body))
	return parcel, body
}

// mayForge reports whether lane n can still vouch for another forgery.
func (l *Liar) mayForge(n uint64) bool {
	return len(l.at(n).forged) < maxForged && l.at(n).epilogue == nil
}

// forge sends a parcel to all, and will vouch for it at the end of lane n.
func (l *Liar) forge(now time.Time, n uint64, requests []*request.Request) {
	if !l.mayForge(n) {
		return
	}
	b := l.at(n)
	if parcel, body := l.pack(now, n, requests); parcel != nil {
		l.invent(n, parcel.Name, message.Parcel, body)
		b.forged = append(b.forged, parcel)
	}
}

// forgeEntry asks for a name that the attacker does not control.
func (l *Liar) forgeEntry(now time.Time) {
	if n := l.height; l.mayForge(n) && l.tell(n, scenario.AddEntry) {
		l.forge(now, n, l.asAttacker(&request.Request{Batch: n, Key: attackersKey(), Names: []string{victim}}))
	}
}

// forgeCopies alters real owners' requests, whose sites have the challenge
// responses up. Each goes out twice: under the owner's proof, which no longer
// fits, and under the attacker's.
func (l *Liar) forgeCopies(now time.Time, parcel *message.Unpacked) {
	n, b := parcel.Batch, l.at(parcel.Batch)
	if n < l.height || len(b.copied) == maxCopied || b.copied[parcel.Name] || b.made[parcel.Name] != nil {
		return
	}
	if !l.tells(n, scenario.SwapKey, scenario.SwapName) || len(parcel.Requests) == 0 || isForged(parcel.Requests[0]) {
		return
	}
	b.copied[parcel.Name] = true
	alter := func(lie scenario.Lie, change func(*request.Request)) {
		if !l.mayForge(n) || !l.tell(n, lie) {
			return
		}
		altered := make([]*request.Request, len(parcel.Requests))
		for i, r := range parcel.Requests {
			altered[i] = new(*r)
			change(altered[i])
		}
		l.forge(now, n, altered)
		l.forge(now, n, l.asAttacker(altered...))
	}
	alter(scenario.SwapKey, func(r *request.Request) { r.Key = attackersKey() })
	alter(scenario.SwapName, func(r *request.Request) { r.Names = []string{victim} })
}

// junk returns well-signed requests for names that do not exist.
func (l *Liar) junk(n uint64, serial int) []*request.Request {
	requests, key := make([]*request.Request, lane.MaxParcelRequests), attackersKey()
	for i := range requests {
		requests[i] = &request.Request{Batch: n, Key: key, Names: []string{fmt.Sprintf("junk%dx%dx%d.test", l.self, serial, i)}}
	}
	return l.asAttacker(requests...)
}
