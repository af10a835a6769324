package owner

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"errors"
	"io"
	"math/big"
	"slices"

	"filippo.io/edwards25519"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/window"
)

// One private key opens a point and its negation, its twin. A list of format 2 has only the hash
// that the owner gave, and a reader that sees only hashes, such as a browser's profile, cannot
// find the twin's entries from it. So the twin is listed too, if it has an entry to list it by.

// withTwins runs a revocation of the keys in some files, and lists their twins. The log is
// read while that waits for its batch, and then what has been added.
func (job Revocation) withTwins(ctx context.Context, files []string, revoke func() (string, error)) (string, error) {
	var twins []crypto.Signer
	for _, file := range files {
		if key, err := userfile.Load(file, userfile.PrivateKey); err == nil && twinOf(key) != nil { // The revocation reports an error.
			twins = append(twins, twinOf(key))
		}
	}
	if len(twins) == 0 {
		return revoke()
	}
	log, err := logsearch.OpenWith(job.Policy, nil, job.Client.HTTP)
	if err != nil {
		return "", err
	}
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var from uint64
	search := func() (string, error) {
		latest, _ := log.Latest(ctx) // The search reports an error.
		if latest != nil && latest.Format >= window.Format3 {
			return "", nil // The operators list both.
		}
		said, err := job.revokeFound(ctx, log, from, twins, "the negated points of these keys")
		if latest != nil {
			from = latest.Number + 1
		}
		return said, err
	}
	var found string
	searched := make(chan error, 1)
	go func() {
		var err error
		found, err = search()
		searched <- err
	}()
	said, err := revoke()
	if said == "" { // nothing is revoked
		stop()
		<-searched
		return found, err
	}
	if unsearched := <-searched; unsearched != nil {
		return joinLines(said, found), errors.Join(err, unsearched)
	}
	later, unsearched := search()
	return joinLines(said, found, later), errors.Join(err, unsearched)
}

// twinOf returns the private key of an elliptic key's negated point, or nil for another kind.
func twinOf(key crypto.Signer) crypto.Signer {
	switch key := key.(type) {
	case *ecdsa.PrivateKey:
		raw, err := key.Bytes()
		if err != nil {
			return nil
		}
		d := new(big.Int).SetBytes(raw)
		if twin, err := ecdsa.ParseRawPrivateKey(key.Curve, d.Sub(key.Params().N, d).FillBytes(raw)); err == nil {
			return twin
		}
	case ed25519.PrivateKey:
		hash := sha512.Sum512(key.Seed())
		s, _ := new(edwards25519.Scalar).SetBytesWithClamping(hash[:32]) // The length is right.
		return scalarKey{s.Negate(s)}
	}
	return nil
}

// A scalarKey is an Ed25519 key that has no seed, which crypto/ed25519 needs.
type scalarKey struct{ s *edwards25519.Scalar }

func (k scalarKey) Public() crypto.PublicKey { return ed25519.PublicKey(timesBase(k.s)) }

// Sign is that of RFC 8032, section 5.1.6, with a random nonce.
func (k scalarKey) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	r := hashToScalar([]byte(rand.Text() + rand.Text()))
	commitment := timesBase(r)
	challenge := hashToScalar(slices.Concat(commitment, timesBase(k.s), message))
	return append(commitment, r.MultiplyAdd(challenge, k.s, r).Bytes()...), nil
}

func timesBase(s *edwards25519.Scalar) []byte {
	return new(edwards25519.Point).ScalarBaseMult(s).Bytes()
}

func hashToScalar(data []byte) *edwards25519.Scalar {
	hash := sha512.Sum512(data)
	s, _ := new(edwards25519.Scalar).SetUniformBytes(hash[:]) // The length is right.
	return s
}
