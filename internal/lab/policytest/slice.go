package policytest

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// Slice appends one slice of format 3 to the open batch. It returns each subject's
// standalone certificate in DER, or nil if the policy is not instant. Each subject needs
// a quorum of validators.
func (ca *CA) Slice(subjects ...Subject) [][]byte {
	certificates := ca.slice(subjects)
	if !ca.Last.Under(ca.Policy).Instant {
		return nil
	}
	return ca.standalone(certificates)
}

// slice is Slice, for certificates with no proofs.
func (ca *CA) slice(subjects []Subject) (certificates []*mtc.Certificate) {
	batch, before := ca.next(), ca.Frontier()
	entries, leaves := entriesOf(ca.Policy.SliceTemplate(batch), subjects)
	at := ca.Policy.Opening(batch).UnixMilli()
	if ca.Last != nil {
		at = min(max(at, ca.Last.Time+ca.Policy.Tick().Milliseconds()), ca.Policy.Close(batch).UnixMilli()-1)
	}
	ca.open = new(before.Append(leaves...))
	ca.Last = window.NextSlice(ca.Policy, ca.Window, ca.Last, *ca.open, contents(at))
	ca.store(before.Size(), entries)
	for i, s := range subjects {
		certificates = append(certificates, must(mtc.CertificateOf(entries[i], s.Key, before.Size()+uint64(i))))
	}
	return certificates
}

func contents(at int64) window.Contents {
	hash := func(what string) mtc.Hash { return sha256.Sum256(fmt.Appendf(nil, "%s %d", what, at)) }
	return window.Contents{Time: at, Proposal: hash("proposal"), Requests: hash("requests"), Revocations: hash("revocations")}
}

// close is Issue in format 3.
func (ca *CA) close(subjects []Subject) [][]byte {
	var certificates []*mtc.Certificate
	if len(subjects) > 0 {
		certificates = ca.slice(subjects)
	}
	f := ca.Frontier()
	ca.Window = window.Close(ca.Policy, ca.Window, ca.Last, f, contents(ca.Policy.Close(ca.next()).UnixMilli()), nil)
	ca.Last, ca.edge, ca.open = ca.Window.Slice(), f.Edge(), nil
	ca.store(f.Size(), nil)
	return ca.compact(certificates)
}

// Frontier returns that of the open batch, in format 3.
func (ca *CA) Frontier() mtc.Frontier {
	if ca.open == nil {
		return ca.edge.Open()
	}
	return *ca.open
}

// SignSlice returns the newest slice with signatures by the given operators, in the given order.
func (ca *CA) SignSlice(operators ...int) *window.SignedSlice {
	s := &window.SignedSlice{Slice: ca.Last}
	for _, o := range operators {
		key := KeysIn(s.Under(ca.Policy), o).Cosign
		s.Signatures = append(s.Signatures, must(window.SignSlice(ca.Policy, s.Slice, o, key, time.UnixMilli(s.Time))))
	}
	return s
}

// Compact returns the compact form of a certificate whose batch has closed.
func (ca *CA) Compact(der []byte) []byte {
	return ca.compact([]*mtc.Certificate{must(mtc.ParseCertificate(der))})[0]
}

func (ca *CA) compact(certificates []*mtc.Certificate) [][]byte {
	if len(certificates) == 0 {
		return nil
	}
	nodes, ders := ca.Nodes(), make([][]byte, len(certificates))
	for i, c := range certificates {
		_, to, _ := ca.Window.SubtreeOf(c.Index)
		ders[i] = must(ca.Window.Compact(c, must(nodes.Path(c.Index, to.Start, to.End))))
	}
	return ders
}

func (ca *CA) standalone(certificates []*mtc.Certificate) [][]byte {
	if len(certificates) == 0 {
		return nil
	}
	s := ca.SignSlice(slices.Collect(ca.Last.Under(ca.Policy).Members().All())...)
	nodes, ders := ca.Nodes(), make([][]byte, len(certificates))
	for i, c := range certificates {
		ders[i] = must(s.Standalone(ca.Policy, c, must(nodes.Path(c.Index, 0, s.Size))))
	}
	return ders
}
