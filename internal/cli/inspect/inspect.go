// Package inspect describes Lantern's public files to a person.
package inspect

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/validate/rules"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A Description is a list of labelled values. None holds a control character.
type Description []Field

// A Field is one line of a Description.
type Field struct{ Label, Value string }

func (d *Description) add(label, format string, args ...any) {
	*d = append(*d, Field{label, fmt.Sprintf(format, args...)})
}

// Write writes the description in two columns.
func (d Description) Write(w io.Writer) error {
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	for _, f := range d {
		fmt.Fprintf(table, "%s\t%s\n", f.Label, f.Value)
	}
	return table.Flush()
}

// File describes a certificate, a policy, an operator's public file, a signed
// window or a view. The last two need p, which may otherwise be nil.
func File(data []byte, p *policy.Policy) (Description, error) {
	if window.IsView(data) || window.IsSigned(data) {
		return describeWindows(data, p)
	}
	der, err := userfile.Certificate(data)
	switch {
	case err == nil:
		return describeCertificate(der, p)
	case bytes.Contains(data, []byte("ca_id")):
		return describePolicy(data)
	case bytes.Contains(data, []byte("peer_key")):
		return describeOperator(data)
	}
	return nil, fmt.Errorf("not a window, a view, or a policy or operator's file in UTF-8; and as a certificate: %w", err)
}

func describeOperator(data []byte) (Description, error) {
	o, err := policy.ParseOperator(data)
	if err != nil {
		return nil, err
	}
	d := Description{{"Kind", "operator's public file"}}
	d.addOperator(&o)
	return d, nil
}

func describeCertificate(der []byte, p *policy.Policy) (d Description, err error) {
	c, err := mtc.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	d.add("Kind", "certificate of %d bytes (to check it, use lantern verify)", len(der))
	d.add("CA", "%s", c.CAID)
	for _, name := range c.Names {
		quoted := strconv.QuoteToASCII(name)
		d.add("Name", "%s", quoted[1:len(quoted)-1])
	}
	d.add("Valid", "%s to %s", c.NotBefore.Format(time.RFC3339), c.NotAfter.Format(time.RFC3339))
	if std, err := x509.ParseCertificate(der); err == nil && std.PublicKeyAlgorithm != x509.UnknownPublicKeyAlgorithm {
		d.add("Key type", "%v", std.PublicKeyAlgorithm)
	}
	d.add("Key hash", "%v", c.KeyHash)
	d.add("Block as", "%x", rules.Fingerprint(c.PublicKey))
	d.add("Validators", "%v", policy.Set(c.Validators))
	if p != nil && p.CAID == c.CAID {
		if batch, ok := p.BatchOf(c.NotBefore); ok {
			d.add("Batch", "%d", batch)
		}
	}
	d.add("Entry", "%d, in the range [%d, %d)", c.Index, c.Start, c.End)
	if head, err := c.Head(); err != nil {
		d.add("Proof", "%d hashes, unusable: %v", len(c.Proof), err)
	} else {
		d.add("Proof", "%d hashes, leading to %v", len(c.Proof), head.Hash)
	}
	return d, nil
}

func describePolicy(data []byte) (d Description, err error) {
	p, err := policy.Parse(data)
	if err != nil {
		return nil, err
	}
	d.add("Kind", "policy")
	d.add("Hash", "%v", p.Hash())
	if p.Revision() > 0 {
		d.add("Amendments", "%d, the last in force from batch %d", p.Revision(), p.First())
		d.add("Revision hash", "%v", p.RevisionHash())
	}
	d.add("CA", "%s", p.CAID)
	d.add("Log origin", "%s", window.Origin(p))
	d.add("Start", "%s", p.Start.Format(time.RFC3339))
	d.add("Period", "%v", p.Period)
	d.add("Window", "%d batches", p.WindowLength)
	d.add("Quorum", "%d of %d", p.Quorum, p.Seats())
	d.add("Lifetime", "%d batches", p.Lifetime)
	d.add("Patience", "%v", p.Patience)
	d.add("Capacity", "%d requests", p.Capacity)
	d.add("Tally version", "%d", p.TallyVersion)
	d.add("Test suffixes", "%s", cmp.Or(strings.Join(p.TestSuffixes, ", "), "none"))
	if len(p.CAAIdentities) > 0 {
		d.add("CAA identities", "%s", strings.Join(p.CAAIdentities, ", "))
	}
	for i := range p.Operators {
		d.addOperator(&p.Operators[i])
	}
	return d, nil
}

func (d *Description) addOperator(o *policy.Operator) {
	d.add(fmt.Sprintf("Operator %d", o.Number), "%s", o.Name)
	d.add("  URL", "%s", o.URL)
	if o.ACMEURL != "" {
		d.add("  ACME URL", "%s", o.ACMEURL)
	}
	d.add("  Peer address", "%s", o.PeerAddress)
	d.add("  Cosigner ID", "%s", cmp.Or(o.CosignerID, "the default"))
	d.add("  Keys' hash", "%s", KeysHash(o))
}

// KeysHash returns the hash by which people compare an operator's two public keys.
func KeysHash(o *policy.Operator) string {
	return fmt.Sprintf("%x", sha256.Sum256(append(o.CosignKey.Bytes(), o.PeerKey...)))
}

func describeWindows(data []byte, p *policy.Policy) (d Description, err error) {
	if p == nil {
		return nil, errors.New("this looks like a window or a view, which can be read only with --policy")
	}
	view := make(window.View, 1)
	if window.IsView(data) {
		d.add("Kind", "view")
		view, err = window.ParseView(p, data)
	} else {
		d.add("Kind", "signed window")
		view[0], err = window.ParseSigned(p, data)
	}
	if err != nil {
		return nil, err
	}
	for _, s := range view {
		head, _ := s.Batch(s.Number)
		d.add(fmt.Sprintf("Window %d", s.Number), "%v", s.Hash())
		d.add("  Closed", "%s", p.Close(s.Number).Format(time.RFC3339))
		d.add("  Batches", "%d to %d", s.First(), s.Number)
		d.add("  Newest", "[%d, %d) with head %v", head.Start, head.End, head.Hash)
		d.add("  Log", "size %d with root %v", s.Size, s.Root)
		d.add("  Previous", "%v", s.Previous)
		if amendments := s.Under(p).Revision(); amendments > 0 {
			d.add("  Policy", "as of amendment %d", amendments)
		}
		if all := s.Revoked(); all != nil {
			d.add("  Revoked", "%d indexes and %d keys, in %d lists that are in this file", all.Count(), len(all.Keys()), len(s.Lists()))
		}
		verify := s.Verify
		if s.IsBare() { // as a relying party keeps it
			verify = s.VerifyBare
		}
		if err := verify(p); err != nil {
			d.add("  Signers", "NOT VERIFIED: %v", err)
		} else {
			d.add("  Signers", "%v (verified)", s.Signers())
		}
	}
	return d, nil
}
