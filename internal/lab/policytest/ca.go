package policytest

import (
	"slices"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/revocation"
	"github.com/lantern-trust/lantern/window"
)

// CA issues batches with no requests, validation or agreement, for testing what
// reads them. Its methods panic on bad arguments. A copy of a CA is a fork of it.
type CA struct {
	// Policy is the newest policy.
	Policy *policy.Policy
	// Format is that of the next batch: format 2, unless it is set.
	Format window.Format
	// Window is the newest window, or nil before the first Issue.
	Window *window.Window

	// Last is the newest slice's head, which may be the window's. It is nil before format 3.
	Last *window.Slice

	entries [][]byte      // the whole log
	open    *mtc.Frontier // nil unless a slice has followed the window
	chain   *window.Chain
	edge    mtc.Edge
	lists   []*revocation.List
}

// Subject is what one certificate is to say.
type Subject struct {
	Key        []byte // DER SubjectPublicKeyInfo
	Names      []string
	Validators policy.Set
}

// NewCA returns a CA of seven operators, with the policy that New makes.
func NewCA(template policy.Policy) *CA {
	p, _ := New(template, 7)
	return &CA{Policy: p, Format: window.Format2, chain: window.NewChain(p)}
}

// Issue appends the next batch, or in format 3 closes the open one after a last slice
// with any subjects. It returns each subject's compact certificate, in DER.
func (ca *CA) Issue(subjects ...Subject) [][]byte {
	if ca.Format == window.Format3 {
		return ca.close(subjects)
	}
	entries, leaves := entriesOf(ca.Policy.Template(ca.next()), subjects)
	var bundles []mtc.Hash
	last := leaves
	for ; len(last) >= mtc.BundleSize; last = last[mtc.BundleSize:] {
		bundles = append(bundles, mtc.Root(last[:mtc.BundleSize]))
	}
	var batch mtc.Subtree
	ca.edge, batch = ca.Format.AppendBatch(ca.edge, bundles, last)
	ca.Window = ca.Format.Next(ca.Policy, ca.Window, batch, ca.edge, mtc.Hash{}, mtc.Hash{})
	ca.store(batch.Start, entries)

	tree, certificates := mtc.NewTree(leaves), make([][]byte, len(subjects))
	for i, s := range subjects {
		certificates[i] = must(mtc.NewCertificate(entries[i], s.Key, batch.Start+uint64(i), batch, tree.Proof(i)))
	}
	return certificates
}

func entriesOf(template *mtc.Template, subjects []Subject) (entries [][]byte, leaves []mtc.Hash) {
	for _, s := range subjects {
		entry := template.AppendEntry(nil, must(mtc.AppendSubject(nil, s.Key, s.Names)), uint64(s.Validators))
		entries, leaves = append(entries, entry), append(leaves, mtc.LeafHash(entry))
	}
	return entries, leaves
}

// store appends null entries up to start, and then the given ones.
func (ca *CA) store(start uint64, entries [][]byte) {
	nulls := slices.Repeat([][]byte{[]byte(mtc.NullEntry)}, int(start)-len(ca.entries))
	ca.entries = slices.Concat(ca.entries, nulls, entries)
}

// Entry returns the log's entry at an index, which may be the null entry.
func (ca *CA) Entry(index uint64) []byte { return ca.entries[index] }

// Nodes returns the log's tree as it is now, with the open batch.
func (ca *CA) Nodes() mtc.Nodes {
	leaves := make([]mtc.Hash, len(ca.entries))
	for i, entry := range ca.entries {
		leaves[i] = mtc.LeafHash(entry)
	}
	return mtc.NewTree(leaves).Nodes()
}

// Sign returns the newest window with signatures by the given operators, in the
// given order.
func (ca *CA) Sign(operators ...int) *window.Signed {
	s := &window.Signed{Window: ca.Window}
	for _, o := range operators {
		signature := must(window.Sign(ca.Policy, ca.Window, o, KeysIn(ca.Policy.At(s.Number), o).Cosign, ca.Policy.Close(s.Number)))
		s.Signatures = append(s.Signatures, signature)
	}
	return window.View{s.WithChain(ca.chain)}.WithLists(nil, ca.lists...)[0]
}

// Revoke is Issue for a batch with a revocation list.
func (ca *CA) Revoke(list *revocation.List, subjects ...Subject) [][]byte {
	certificates := ca.Issue(subjects...)
	ca.Window, ca.lists = ca.Window.Revoking(list), append(slices.Clip(ca.lists), list)
	ca.Last = ca.Window.Slice()
	return certificates
}

// Amend is Issue for a batch whose window records an amendment with the given changes.
func (ca *CA) Amend(changes []Change, subjects ...Subject) [][]byte {
	a := Amendment(ca.Policy, changes...)
	ca.Policy = must(ca.Policy.Amend(a, ca.next()))
	certificates := ca.Issue(subjects...)
	ca.chain = must(ca.chain.Extend(a, ca.View()[0]))
	return certificates
}

func (ca *CA) next() uint64 {
	if ca.Window == nil {
		return 0
	}
	return ca.Window.Number + 1
}

// Standalone returns the standalone form of a certificate of the newest batch, or in
// format 3 that of any certificate on the newest slice.
func (ca *CA) Standalone(der []byte) []byte {
	if ca.Last == nil {
		return must(ca.View()[0].Standalone(ca.Policy, der))
	}
	return ca.standalone([]*mtc.Certificate{must(mtc.ParseCertificate(der))})[0]
}

// View returns the view that holds only the newest window, signed by all.
func (ca *CA) View() window.View {
	return window.View{ca.Sign(slices.Collect(ca.Window.Under(ca.Policy).Members().All())...)}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
