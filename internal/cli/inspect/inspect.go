// Package inspect describes Lantern's public files to a person.
package inspect

import (
	"bytes"
	"cmp"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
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
// window or slice, or a view. The last three need p, which may otherwise be nil.
func File(data []byte, p *policy.Policy) (Description, error) {
	if window.IsView(data) || window.IsSigned(data) || window.IsSignedSlice(data) {
		return describeSigned(data, p)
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
	return nil, fmt.Errorf("not a window, a slice, a view, or a policy or operator's file in UTF-8; and as a certificate: %w", err)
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
	d.add("Draft", "%d", c.Draft)
	for _, name := range c.Names {
		quoted := strconv.QuoteToASCII(name)
		d.add("Name", "%s", quoted[1:len(quoted)-1])
	}
	d.add("Valid", "%s to %s", c.NotBefore.Format(time.RFC3339), c.NotAfter.Format(time.RFC3339))
	if algorithm := keyType(c.PublicKey); algorithm != x509.UnknownPublicKeyAlgorithm {
		d.add("Key type", "%v", algorithm)
	}
	d.add("Key hash", "%v", c.KeyHash)
	d.add("Block as", "%x", rules.Fingerprint(c.PublicKey))
	d.add("Validators", "%v", policy.Set(c.Validators))
	if p != nil && p.CAID == c.CAID {
		if batch, ok := p.BatchOfValidity(c.NotBefore, c.NotAfter); ok {
			d.add("Batch", "%d", batch)
		}
	}
	d.add("Entry", "%d, in the range [%d, %d)", c.Index, c.Start, c.End)
	if head, err := c.Head(); err != nil {
		d.add("Proof", "%d hashes, unusable: %v", len(c.Proof), err)
	} else {
		d.add("Proof", "%d hashes, leading to %v", len(c.Proof), head.Hash)
	}
	if len(c.Signatures) == 0 {
		d.add("Form", "compact")
	} else {
		d.add("Form", "standalone, with %d signatures", len(c.Signatures))
	}
	return d, nil
}

// keyType goes by the key alone, since crypto/x509 cannot parse a certificate of draft 9.
func keyType(spki []byte) x509.PublicKeyAlgorithm {
	switch key, _ := x509.ParsePKIXPublicKey(spki); key.(type) {
	case *rsa.PublicKey:
		return x509.RSA
	case *ecdsa.PublicKey:
		return x509.ECDSA
	case ed25519.PublicKey:
		return x509.Ed25519
	}
	return x509.UnknownPublicKeyAlgorithm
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
	d.add("Patience", "%v (it has no effect)", p.Patience)
	d.add("Capacity", "%d requests", p.Capacity)
	d.add("Tally version", "%d", p.TallyVersion)
	d.add("Instant", "%t", p.Instant)
	d.add("Draft", "%d", p.MTCDraft)
	d.add("Test suffixes", "%s", cmp.Or(strings.Join(p.TestSuffixes, ", "), "none"))
	if len(p.CAAIdentities) > 0 {
		d.add("CAA identities", "%s", strings.Join(p.CAAIdentities, ", "))
	}
	if p.SharedURL != "" {
		d.add("Shared URL", "%s", p.SharedURL)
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
