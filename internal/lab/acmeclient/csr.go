package acmeclient

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"encoding/base64"
	"errors"
	"fmt"

	"github.com/cloudflare/circl/pki"
	"github.com/cloudflare/circl/sign/mldsa/mldsa44"
	"golang.org/x/crypto/cryptobyte"
	tag "golang.org/x/crypto/cryptobyte/asn1"
)

// An algorithm is how one type of key signs.
type algorithm struct {
	jws  string
	hash crypto.Hash // zero if it signs the message itself
	id   pkix.AlgorithmIdentifier
}

func algorithmOf(key crypto.Signer) (algorithm, error) {
	id := func(oid ...int) pkix.AlgorithmIdentifier { return pkix.AlgorithmIdentifier{Algorithm: oid} }
	switch public := key.Public().(type) {
	case *ecdsa.PublicKey:
		switch public.Curve {
		case elliptic.P256():
			return algorithm{"ES256", crypto.SHA256, id(1, 2, 840, 10045, 4, 3, 2)}, nil
		case elliptic.P384():
			return algorithm{"ES384", crypto.SHA384, id(1, 2, 840, 10045, 4, 3, 3)}, nil
		}
		return algorithm{"ES512", crypto.SHA512, id(1, 2, 840, 10045, 4, 3, 4)}, nil
	case *rsa.PublicKey:
		a := algorithm{"RS256", crypto.SHA256, id(1, 2, 840, 113549, 1, 1, 11)}
		a.id.Parameters = asn1.NullRawValue
		return a, nil
	case ed25519.PublicKey:
		return algorithm{"EdDSA", 0, id(1, 3, 101, 112)}, nil
	case *mldsa44.PublicKey:
		return algorithm{"ML-DSA-44", 0, id(2, 16, 840, 1, 101, 3, 4, 3, 17)}, nil
	default:
		return algorithm{}, fmt.Errorf("cannot sign for a key of type %T", public)
	}
}

func (a algorithm) sign(key crypto.Signer, message []byte) ([]byte, error) {
	if a.hash != 0 {
		h := a.hash.New()
		h.Write(message)
		message = h.Sum(nil)
	}
	return key.Sign(rand.Reader, message, a.hash)
}

// SPKI returns the public half of a key as a certificate has it.
func SPKI(key crypto.Signer) ([]byte, error) {
	// crypto/x509 takes longer over these two than the load takes to make them.
	const (
		onP256 = "\x30\x13\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07"
		ofRSA  = "\x30\x0d\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01\x01\x05\x00"
	)
	switch public := key.Public().(type) {
	case *mldsa44.PublicKey:
		return pki.MarshalPKIXPublicKey(public)
	case *rsa.PublicKey:
		numbers := cryptobyte.NewBuilder(make([]byte, 0, 512))
		numbers.AddASN1BigInt(public.N)
		numbers.AddASN1Int64(int64(public.E))
		return Element(tag.SEQUENCE, []byte(ofRSA), Element(tag.BIT_STRING, []byte{0}, Element(tag.SEQUENCE, numbers.BytesOrPanic()))), nil
	case *ecdsa.PublicKey:
		if point, err := public.Bytes(); err == nil && public.Curve == elliptic.P256() {
			return Element(tag.SEQUENCE, []byte(onP256), Element(tag.BIT_STRING, []byte{0}, point)), nil
		}
	}
	return x509.MarshalPKIXPublicKey(key.Public())
}

// CSR returns the payload of a finalize request. Package crypto/x509 makes none for ML-DSA.
func CSR(key crypto.Signer, names ...string) (map[string]string, error) {
	a, err := algorithmOf(key)
	spki, unencoded := SPKI(key)
	if err := errors.Join(err, unencoded); err != nil {
		return nil, err
	}
	info := requestInfo(spki, names)
	signature, err := a.sign(key, info)
	if err != nil {
		return nil, err
	}
	id, err := asn1.Marshal(a.id)
	der := Element(tag.SEQUENCE, info, id, Element(tag.BIT_STRING, []byte{0}, signature))
	return map[string]string{"csr": base64.RawURLEncoding.EncodeToString(der)}, err
}

// requestInfo returns the signed part of a CSR (RFC 2986), with no subject.
func requestInfo(spki []byte, names []string) []byte {
	const extensionRequest, subjectAltName = "\x2a\x86\x48\x86\xf7\x0d\x01\x09\x0e", "\x55\x1d\x11"
	var list, attribute []byte
	for _, name := range names {
		list = append(list, Element(tag.Tag(2).ContextSpecific(), []byte(name))...)
	}
	if list != nil {
		extension := Element(tag.SEQUENCE, Element(tag.OBJECT_IDENTIFIER, []byte(subjectAltName)), Element(tag.OCTET_STRING, Element(tag.SEQUENCE, list)))
		attribute = Element(tag.SEQUENCE, Element(tag.OBJECT_IDENTIFIER, []byte(extensionRequest)), Element(tag.SET, Element(tag.SEQUENCE, extension)))
	}
	return Element(tag.SEQUENCE, Element(tag.INTEGER, []byte{0}), Element(tag.SEQUENCE), spki, Element(tag.Tag(0).ContextSpecific().Constructed(), attribute))
}

// Element returns one DER element, of under 16 MiB.
func Element(t tag.Tag, contents ...[]byte) []byte {
	size := 0
	for _, part := range contents {
		size += len(part)
	}
	der := append(make([]byte, 0, 5+size), byte(t))
	switch {
	case size >= 1<<16:
		der = append(der, 0x83, byte(size>>16), byte(size>>8))
	case size >= 1<<8:
		der = append(der, 0x82, byte(size>>8))
	case size >= 1<<7:
		der = append(der, 0x81)
	}
	der = append(der, byte(size))
	for _, part := range contents {
		der = append(der, part...)
	}
	return der
}
