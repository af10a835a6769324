package request

import (
	"bytes"
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/cloudflare/circl/pki"
	"github.com/cloudflare/circl/sign"
	"golang.org/x/crypto/cryptobyte"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

var errAccountType = errors.New("account key must be Ed25519, P-256, P-384, or RSA of 2048 to 4096 bits")

// Sign sets the Proof of each request, and its Account if that is empty. One
// signature covers the Merkle root of the IDs, and each proof is that
// signature and a path, so the requests can travel together or apart.
func Sign(p *policy.Policy, account crypto.Signer, reqs ...*Request) error {
	spki, err := marshalKey(account.Public())
	if err != nil {
		return errAccountType
	}
	_, hash, err := parseSigner(spki, len(reqs) > 0 && reqs[0].ByKey())
	if err != nil {
		return err
	}
	leaves := make([]mtc.Hash, len(reqs))
	for i, r := range reqs {
		if len(r.Account) == 0 {
			r.Account = spki
		}
		if !bytes.Equal(r.Account, spki) {
			return errors.New("request names another account key")
		}
		if err := r.Check(); err != nil {
			return err
		}
		id := r.ID(p)
		leaves[i] = mtc.LeafHash(id[:])
	}
	tree := mtc.NewTree(leaves)
	signature, err := account.Sign(rand.Reader, signedBytes(p, hash, uint32(len(reqs)), tree.Root()), hash)
	if err != nil {
		return fmt.Errorf("signing with the account key: %w", err)
	}
	for i, r := range reqs {
		r.Proof = appendProof(len(reqs), i, signature, tree.Proof(i))
	}
	return nil
}

func appendProof(count, index int, signature []byte, path []mtc.Hash) []byte {
	proof := make([]byte, 0, 10+len(signature)+len(path)*len(mtc.Hash{}))
	proof = binary.BigEndian.AppendUint32(proof, uint32(count))
	proof = binary.BigEndian.AppendUint32(proof, uint32(index))
	return mtc.AppendHashes(appendBytes16(proof, signature), path)
}

func marshalKey(key crypto.PublicKey) ([]byte, error) {
	if key, ok := key.(sign.PublicKey); ok {
		return pki.MarshalPKIXPublicKey(key)
	}
	return x509.MarshalPKIXPublicKey(key)
}

// parseSigner is parseAccount, unless the key is a certificate's and signs its
// revocation. Every key that can be certified must be able to do that.
func parseSigner(spki []byte, certified bool) (crypto.PublicKey, crypto.Hash, error) {
	key, hash, err := parseAccount(spki)
	if err == nil || !certified {
		return key, hash, err
	}
	if key, bad := pki.UnmarshalPKIXPublicKey(spki); bad == nil && strings.HasPrefix(key.Scheme().Name(), "ML-DSA-") {
		return key, 0, nil
	}
	return nil, 0, err
}

// signedBytes returns what goes into the account's signature algorithm: the
// message itself for Ed25519 and ML-DSA, whose hash is zero, and its digest for the rest.
func signedBytes(p *policy.Policy, hash crypto.Hash, count uint32, root mtc.Hash) []byte {
	message := p.Message("account", append(binary.BigEndian.AppendUint32(nil, count), root[:]...))
	if hash == 0 {
		return message
	}
	h := hash.New()
	h.Write(message)
	return h.Sum(nil)
}

// parseAccount returns an account key and the hash that its signatures use.
func parseAccount(spki []byte) (crypto.PublicKey, crypto.Hash, error) {
	key, err := x509.ParsePKIXPublicKey(spki)
	if err != nil {
		return nil, 0, errAccountType
	}
	switch key := key.(type) {
	case ed25519.PublicKey:
		return key, 0, nil
	case *ecdsa.PublicKey:
		switch key.Curve {
		case elliptic.P256():
			return key, crypto.SHA256, nil
		case elliptic.P384():
			return key, crypto.SHA384, nil
		}
	case *rsa.PublicKey:
		if bits := key.N.BitLen(); 2048 <= bits && bits <= 4096 {
			return key, crypto.SHA256, nil
		}
	}
	return nil, 0, errAccountType
}

// A Verifier checks the proofs that [Sign] makes. Requests that were signed
// together mostly cost one signature check, even if they come apart or to different
// Verifiers. It is for one goroutine at a time.
type Verifier struct {
	policy *policy.Policy
	path   []mtc.Hash // scratch
	text   []byte     // likewise
}

// NewVerifier returns a Verifier for requests under policy p.
func NewVerifier(p *policy.Policy) *Verifier { return &Verifier{policy: p} }

// Verify checks that r's account signed id, which must be r's ID. For a part of a
// [Decision] it checks the approvals, of those in force in r's batch.
func (v *Verifier) Verify(r *Request, id ID) error {
	if r.Method == ACME {
		return errors.New("an ACME order is accepted only through ACME")
	}
	leaf := id[:]
	if r.Method == Approval {
		leaf = r.Revocation.List.Marshal()
	}
	signature, count, root, err := v.readProof(r, leaf)
	if err != nil {
		return err
	}
	if r.Method == Approval {
		approved, reason, err := parseApprovals(signature)
		return cmp.Or(err, approved.verify(v.policy.At(r.Batch), approvalMessage(v.policy, count, root, reason)))
	}
	check := func() error { return v.checkSignature(r, signature, count, root) }
	if count == 1 {
		return check()
	}
	return goodSignatures.once(v.fingerprint(r, signature, count, root), check)
}

// readProof returns a proof's signature, and the size and root of the tree that its path leads to from a leaf.
func (v *Verifier) readProof(r *Request, leaf []byte) (signature cryptobyte.String, count uint32, root mtc.Hash, err error) {
	s, index := cryptobyte.String(r.Proof), uint32(0)
	if !s.ReadUint32(&count) || !s.ReadUint32(&index) || !s.ReadUint16LengthPrefixed(&signature) || len(s)%len(mtc.Hash{}) != 0 {
		return nil, 0, root, errors.New("proof is not a signature and a path")
	}
	v.path = splitHashes(v.path[:0], s)
	if root, err = mtc.EvaluateProof(mtc.LeafHash(leaf), uint64(index), uint64(count), v.path); err != nil {
		err = fmt.Errorf("proof's path: %w", err)
	}
	return signature, count, root, err
}

// fingerprint covers all that checkSignature depends on.
func (v *Verifier) fingerprint(r *Request, signature []byte, count uint32, root mtc.Hash) mtc.Hash {
	b := strconv.AppendBool(v.text[:0], r.ByKey())
	b = append(binary.BigEndian.AppendUint32(b, uint32(len(r.Account))), r.Account...)
	v.text = append(appendBytes16(b, signature), signedBytes(v.policy, 0, count, root)...)
	return sha256.Sum256(v.text)
}

func (v *Verifier) checkSignature(r *Request, signature []byte, count uint32, root mtc.Hash) error {
	key, hash, err := parseSigner(r.Account, r.ByKey())
	if err != nil {
		return err
	}
	signed, ok := signedBytes(v.policy, hash, count, root), false
	switch key := key.(type) {
	case ed25519.PublicKey:
		ok = ed25519.Verify(key, signed, signature)
	case *ecdsa.PublicKey:
		ok = ecdsa.VerifyASN1(key, signed, signature)
	case *rsa.PublicKey:
		ok = rsa.VerifyPKCS1v15(key, hash, signed, signature) == nil
	case sign.PublicKey:
		ok = key.Scheme().Verify(key, signed, signature, nil)
	}
	if !ok {
		return errors.New("the account's signature does not verify: the request was changed, or made for another policy file")
	}
	return nil
}

// splitHashes appends to dst the hashes that make up b.
func splitHashes(dst []mtc.Hash, b []byte) []mtc.Hash {
	for ; len(b) > 0; b = b[len(mtc.Hash{}):] {
		dst = append(dst, mtc.Hash(b))
	}
	return dst
}
