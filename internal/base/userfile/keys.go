package userfile

import (
	"bytes"
	"crypto"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/pem"
	"errors"
	"fmt"
	"strings"

	"github.com/cloudflare/circl/pki"
	"github.com/cloudflare/circl/sign"
	"github.com/go-jose/go-jose/v4"

	"github.com/lantern-trust/lantern/mtc"
)

// PrivateKey parses the one private key in data: PKCS #8, PKCS #1, SEC 1, or a JSON Web Key as certbot keeps its account's.
func PrivateKey(data []byte) (crypto.Signer, error) {
	block, err := onlyBlock(data, kindPrivateKey)
	if err != nil {
		return nil, err
	}
	return parsePrivateKey(block)
}

func webKeyBlocks(text string) ([]*pem.Block, error) {
	var key jose.JSONWebKey
	if err := key.UnmarshalJSON([]byte(text)); err != nil {
		return nil, fmt.Errorf("not a JSON Web Key: %w", err)
	}
	der, err := x509.MarshalPKCS8PrivateKey(key.Key)
	if err != nil {
		return nil, errors.New("the JSON Web Key is not a private key")
	}
	return []*pem.Block{{Type: kindPrivateKey, Bytes: der}}, nil
}

func parsePrivateKey(block *pem.Block) (crypto.Signer, error) {
	if block.Type == "ENCRYPTED PRIVATE KEY" || strings.Contains(block.Headers["Proc-Type"], "ENCRYPTED") {
		return nil, errors.New("the key is encrypted: decrypt it with openssl pkey")
	}
	if block.Type == "OPENSSH PRIVATE KEY" {
		return nil, errors.New("the key is in OpenSSH's format, want PKCS #8")
	}
	if key, err := x509.ParseECPrivateKey(block.Bytes); err == nil {
		return key, nil
	}
	if key, err := x509.ParsePKCS1PrivateKey(block.Bytes); err == nil {
		return key, nil
	}
	key, err := x509.ParsePKCS8PrivateKey(block.Bytes)
	if err != nil {
		if key, err := pki.UnmarshalPKIXPrivateKey(block.Bytes); err == nil && strings.HasPrefix(key.Scheme().Name(), "ML-DSA") {
			return key, nil
		}
		return nil, errors.New("not an RSA, ECDSA or Ed25519 private key in PKCS #8, PKCS #1 or SEC 1, nor an ML-DSA key with its seed in PKCS #8; an ECDSA key must name its curve")
	}
	signer, ok := key.(crypto.Signer)
	if !ok {
		return nil, errors.New("the key is for key exchange, and cannot sign")
	}
	return signer, nil
}

// SPKI returns the public half of a key from [PrivateKey], as a DER
// SubjectPublicKeyInfo.
func SPKI(key crypto.Signer) ([]byte, error) {
	if public, ok := key.Public().(sign.PublicKey); ok {
		return pki.MarshalPKIXPublicKey(public)
	}
	return x509.MarshalPKIXPublicKey(key.Public())
}

// EncodePrivateKey returns a key from [PrivateKey] as PKCS #8 in PEM.
func EncodePrivateKey(key crypto.Signer) (text []byte, err error) {
	block := &pem.Block{Type: kindPrivateKey}
	if private, ok := key.(sign.PrivateKey); ok {
		block.Bytes, err = pki.MarshalPKIXPrivateKey(private)
	} else {
		block.Bytes, err = x509.MarshalPKCS8PrivateKey(key)
	}
	return pem.EncodeToMemory(block), err
}

// PublicKey is [PublicKeys] for a file that must have only one key.
func PublicKey(data []byte) ([]byte, error) {
	keys, err := PublicKeys(data)
	if err != nil {
		return nil, err
	}
	if len(keys) > 1 {
		return nil, fmt.Errorf("the file has %d different keys, and only one can be used: put that one in a file of its own", len(keys))
	}
	return keys[0], nil
}

// PublicKeys returns the DER SubjectPublicKeyInfo of each different key in data,
// which may hold public keys, private keys, signing requests and certificates.
// The key of a CA that follows a certificate of its own issue is left out.
func PublicKeys(data []byte) ([][]byte, error) {
	var ring keyRing
	err := ring.add(data)
	return ring.keys, err
}

// LoadPublicKeys is [PublicKeys] for the file at path, which may be a pipe, and in PEM may have any size.
func LoadPublicKeys(path string) ([][]byte, error) {
	var ring keyRing
	err := readPieces(path, ring.add)
	return ring.keys, err
}

// A keyRing gathers the different keys of a file.
type keyRing struct {
	keys   [][]byte
	seen   map[string]bool
	blocks int
	last   *pem.Block
}

// add takes the file's next blocks.
func (r *keyRing) add(data []byte) error {
	blocks, err := Blocks(data, kindPublicKey, kindPrivateKey, kindCSR, kindCertificate)
	if err != nil {
		return err
	}
	if r.seen == nil {
		r.seen = make(map[string]bool)
	}
	for _, block := range blocks {
		key, isCA, err := publicKeyOf(block)
		if r.blocks++; err == nil {
			err = checkForm(key)
		}
		if err != nil {
			return fmt.Errorf("block %d: %w", r.blocks, err)
		}
		inChain := isCA && r.last != nil && hasIssued(block, r.last)
		if r.last = block; !inChain && !r.seen[string(key)] {
			r.keys, r.seen[string(key)] = append(r.keys, bytes.Clone(key)), true // and not all of its certificate
		}
	}
	return nil
}

// hasIssued reports whether a CA's certificate is the next in another's chain.
func hasIssued(ca, other *pem.Block) bool {
	if _, err := mtc.ParseCertificate(other.Bytes); err == nil {
		return true // Its proof is not a signature by one key.
	}
	issuer, errCA := x509.ParseCertificate(ca.Bytes)
	issued, errOther := x509.ParseCertificate(other.Bytes)
	return errCA == nil && errOther == nil && issued.CheckSignatureFrom(issuer) == nil
}

// checkForm refuses an elliptic curve key in a form that no entry has, since its hash would match nothing.
func checkForm(spki []byte) error {
	var info struct {
		Algorithm pkix.AlgorithmIdentifier
		Key       asn1.BitString
	}
	_, _ = asn1.Unmarshal(spki, &info) // What does not parse is no such key.
	if !info.Algorithm.Algorithm.Equal(asn1.ObjectIdentifier{1, 2, 840, 10045, 2, 1}) {
		return nil
	}
	var curve asn1.ObjectIdentifier
	if _, err := asn1.Unmarshal(info.Algorithm.Parameters.FullBytes, &curve); err != nil || !bytes.HasPrefix(info.Key.Bytes, []byte{4}) {
		return errors.New("the key's point is compressed, or its curve is not named: convert it with openssl ec -pubin -conv_form uncompressed -param_enc named_curve")
	}
	return nil
}

func publicKeyOf(block *pem.Block) (spki []byte, isCA bool, _ error) {
	key, err := parsePrivateKey(block)
	if err == nil {
		spki, err = SPKI(key)
	}
	if err == nil || strings.HasSuffix(block.Type, kindPrivateKey) {
		return spki, false, err
	}
	if csr, err := x509.ParseCertificateRequest(block.Bytes); err == nil {
		return csr.RawSubjectPublicKeyInfo, false, nil
	}
	if c, err := mtc.ParseCertificate(block.Bytes); err == nil {
		return c.PublicKey, false, nil
	}
	if c, err := x509.ParseCertificate(block.Bytes); err == nil {
		return c.RawSubjectPublicKeyInfo, c.IsCA, nil
	}
	if key, err := x509.ParsePKCS1PublicKey(block.Bytes); err == nil {
		spki, err = x509.MarshalPKIXPublicKey(key)
		return spki, false, err
	}
	// Only the form is checked: the log has keys that crypto/x509 does not know.
	if err := mtc.CheckSubject(block.Bytes, []string{"any"}); err != nil {
		return nil, false, fmt.Errorf("not a key, signing request or certificate: %w", err)
	}
	return block.Bytes, false, nil
}
