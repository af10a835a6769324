package policy

import (
	"bytes"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"
	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/mtc"
)

const (
	amendmentV1 = 0x51
	amendmentV2 = 0x53 // for a policy that NeedsSlices
	amendmentV3 = 0x54 // for one with a shared URL
	proofSize   = mldsa44.SignatureSize + ed25519.SignatureSize
	// seatSize bounds what one seat adds to an amendment: a description, an approval and a proof.
	seatSize = 8 << 10
	// MaxAmendmentSize is the size of the largest amendment of any policy.
	MaxAmendmentSize = (1 + MaxOperator) * seatSize
)

// MaxAmendmentSize returns the size of the largest amendment in p's consortium.
func (p *Policy) MaxAmendmentSize() int { return (1 + p.Seats()) * seatSize }

// An encoder builds the bytes that hashes cover.
type encoder []byte

func (e *encoder) number(n uint64) { *e = binary.BigEndian.AppendUint64(*e, n) }
func (e *encoder) text(s string) {
	*e = append(binary.BigEndian.AppendUint16(*e, uint16(len(s))), s...)
}

func (e *encoder) texts(list []string) {
	e.number(uint64(len(list)))
	for _, s := range list {
		e.text(s)
	}
}

func (e *encoder) slicing(instant bool, draft mtc.Draft) {
	if instant {
		e.number(1)
	} else {
		e.number(0)
	}
	e.number(uint64(draft))
}

func (e *encoder) operator(o *Operator) {
	e.number(uint64(o.Number))
	e.text(o.Name)
	e.text(o.CosignerID)
	e.text(string(o.CosignKey.Bytes()))
	e.text(string(o.PeerKey))
	e.text(o.URL)
	e.text(o.PeerAddress)
}

// terms returns the part of a's encoding that is signed.
func (a *Amendment) terms() []byte {
	e := append(append(encoder{amendmentV1}, a.consortium[:]...), a.amends[:]...)
	e.number(uint64(a.expires.Unix()))
	e.number(a.lifetime)
	e.number(uint64(a.patience.Milliseconds()))
	e.number(a.capacity)
	e.number(uint64(a.tallyVersion))
	e.texts(a.caaIdentities)
	e.number(uint64(a.members))
	e.number(uint64(len(a.operators)))
	for i := range a.operators {
		e.operator(&a.operators[i])
		e.text(a.operators[i].ACMEURL)
	}
	switch {
	case a.sharedURL != "":
		e[0] = amendmentV3
		e.slicing(a.instant, a.draft)
		e.text(a.sharedURL)
	case needsSlices(a.instant, a.draft):
		e[0] = amendmentV2
		e.slicing(a.instant, a.draft)
	}
	return e
}

// Marshal returns the amendment's one encoding.
func (a *Amendment) Marshal() []byte {
	e := encoder(a.terms())
	for _, signatures := range []map[int][]byte{a.approvals, a.proofs} {
		e.number(uint64(signers(signatures)))
		for number := range signers(signatures).All() {
			e = append(e, signatures[number]...)
		}
	}
	return e
}

// ParseAmendment parses an amendment of at most MaxAmendmentSize bytes. It checks
// neither the rules nor the signatures.
func ParseAmendment(b []byte) (*Amendment, error) {
	switch {
	case len(b) > MaxAmendmentSize:
		return nil, fmt.Errorf("amendment has more than %d bytes", MaxAmendmentSize)
	case len(b) == 0 || b[0] != amendmentV1 && b[0] != amendmentV2 && b[0] != amendmentV3:
		return nil, errors.New("not an amendment that this release reads")
	}
	a, d := &Amendment{draft: mtc.Draft5}, decoder{rest: bytes.Clone(b[1:])}
	copy(a.consortium[:], d.bytes(len(a.consortium)))
	copy(a.amends[:], d.bytes(len(a.amends)))
	a.expires = time.Unix(int64(d.number(1<<40)), 0).UTC()
	a.lifetime = d.number(maxLifetime)
	a.patience = time.Duration(d.number(1<<40)) * time.Millisecond
	a.capacity = d.number(maxCapacity)
	a.tallyVersion = int(d.number(1 << 30))
	for range d.number(maxCAAIdentities) {
		a.caaIdentities = append(a.caaIdentities, d.text())
	}
	a.members = d.set()
	for range d.number(MaxOperator) {
		a.operators = append(a.operators, d.operator())
	}
	if b[0] != amendmentV1 {
		a.instant, a.draft = d.number(1) == 1, mtc.Draft(d.number(uint64(mtc.Draft9)))
		d.need(a.draft != 0 && (b[0] == amendmentV3 || needsSlices(a.instant, a.draft)))
	}
	if b[0] == amendmentV3 {
		a.sharedURL = d.text()
		d.need(a.sharedURL != "")
	}
	a.approvals = d.signatures(mldsa44.SignatureSize)
	a.proofs = d.signatures(proofSize)
	if d.failed || !d.rest.Empty() {
		return nil, errors.New("amendment is cut short or malformed")
	}
	return a, nil
}

// A decoder reads what an encoder wrote. What it cannot read is zero.
type decoder struct {
	rest   cryptobyte.String
	failed bool
}

func (d *decoder) need(ok bool) { d.failed = d.failed || !ok }

func (d *decoder) bytes(size int) (b []byte) {
	d.need(d.rest.ReadBytes(&b, size))
	return b
}

func (d *decoder) number(most uint64) (n uint64) {
	d.need(d.rest.ReadUint64(&n) && n <= most)
	if d.failed {
		return 0
	}
	return n
}

func (d *decoder) set() Set {
	set := Set(d.number(1<<64 - 1))
	d.need(!set.Has(0))
	return set
}

func (d *decoder) text() string {
	var s cryptobyte.String
	d.need(d.rest.ReadUint16LengthPrefixed(&s))
	return string(s)
}

func (d *decoder) operator() Operator {
	o := Operator{Number: int(d.number(MaxOperator)), CosignKey: new(mldsa44.PublicKey)}
	o.Name, o.CosignerID = d.text(), d.text()
	d.need(o.CosignKey.UnmarshalBinary([]byte(d.text())) == nil)
	o.PeerKey = []byte(d.text())
	o.URL, o.PeerAddress, o.ACMEURL = d.text(), d.text(), d.text()
	return o
}

func (d *decoder) signatures(size int) map[int][]byte {
	signatures := make(map[int][]byte)
	for number := range d.set().All() {
		signatures[number] = d.bytes(size)
	}
	return signatures
}
