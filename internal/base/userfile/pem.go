package userfile

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"github.com/lantern-trust/lantern/mtc"
)

// The endings of PEM blocks' types.
const (
	kindCertificate = "CERTIFICATE"
	kindCSR         = "CERTIFICATE REQUEST"
	kindPrivateKey  = "PRIVATE KEY"
	kindPublicKey   = "PUBLIC KEY"
)

// Certificate returns the DER of the first certificate in data, unparsed. The
// rest are its chain.
func Certificate(data []byte) ([]byte, error) {
	blocks, err := Blocks(data, kindCertificate)
	if err != nil {
		return nil, err
	}
	return blocks[0].Bytes, nil
}

// Lantern parses the first certificate in data, which must be one of Lantern's.
func Lantern(data []byte) (*mtc.Certificate, error) {
	der, err := Certificate(data)
	if err != nil {
		return nil, err
	}
	return mtc.ParseCertificate(der)
}

// CSR parses the one certificate signing request in data, without checking its
// signature.
func CSR(data []byte) (*x509.CertificateRequest, error) {
	block, err := onlyBlock(data, kindCSR)
	if err != nil {
		return nil, err
	}
	csr, err := x509.ParseCertificateRequest(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("not a certificate signing request, or its key is in a form that is not supported, such as a compressed point or a curve with no name: %w", err)
	}
	return csr, nil
}

func onlyBlock(data []byte, kind string) (*pem.Block, error) {
	blocks, err := Blocks(data, kind)
	if err != nil {
		return nil, err
	}
	if len(blocks) > 1 {
		return nil, fmt.Errorf("the file has %d %s blocks, and only one can be used: put that one in a file of its own", len(blocks), kind)
	}
	return blocks[0], nil
}

// Blocks returns the PEM blocks, at least one, whose types end in one of
// kinds. A file that is one DER value counts as a block with no type.
func Blocks(data []byte, kinds ...string) (blocks []*pem.Block, _ error) {
	if s := cryptobyte.String(data); s.SkipASN1(asn1.SEQUENCE) && s.Empty() {
		return []*pem.Block{{Bytes: data}}, nil
	}
	var others []string
	whole := plain(data)
	if slices.Contains(kinds, kindPrivateKey) && strings.Contains(whole, `"kty"`) && !strings.Contains(whole, "-----BEGIN ") {
		return webKeyBlocks(whole)
	}
	for _, text := range strings.Split(whole, "-----BEGIN ")[1:] {
		// Blocks are decoded one by one, since pem.Decode passes over a damaged
		// block, and would give the next certificate of a chain in its place.
		found, _, _ := strings.Cut(text, "-----")
		i := slices.IndexFunc(kinds, func(kind string) bool { return strings.HasSuffix(found, kind) })
		if i < 0 {
			others = append(others, found[:min(len(found), 40)])
			continue
		}
		block, _ := pem.Decode([]byte("-----BEGIN " + text))
		if block == nil || block.Type != found {
			return nil, fmt.Errorf("the %s block is damaged or cut short", kinds[i])
		}
		blocks = append(blocks, block)
	}
	wanted := strings.Join(kinds, " or a ")
	switch {
	case strings.Count(whole, "-----END ") > len(blocks)+len(others):
		return nil, errors.New("a block is damaged: it has an END line and no BEGIN line")
	case len(blocks) > 0:
		return blocks, nil
	case len(others) > 0:
		return nil, fmt.Errorf("want a %s, found %q", wanted, slices.Compact(others[:min(len(others), 4)]))
	}
	return nil, fmt.Errorf("want a %s in PEM or DER, found neither", wanted)
}
