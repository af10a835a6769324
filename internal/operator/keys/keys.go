// Package keys makes, stores and loads an operator's private keys.
//
// The key file holds two PKCS #8 PEM blocks: an ML-DSA-44 seed (RFC 9881) and
// an Ed25519 seed (RFC 8410). If an ssh-agent holds the first key, the file has its
// public part and the agent's socket instead. Everything else sees the keys only as crypto.Signer.
package keys

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/cloudflare/circl/sign/mldsa/mldsa44"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

const (
	seedSize    = 32
	maxFileSize = 64 << 10
	pemType     = "PRIVATE KEY"

	// The PKCS #8 encoding of each key is a fixed prefix and the seed.
	cosignPrefix = "\x30\x34\x02\x01\x00\x30\x0b\x06\x09\x60\x86\x48\x01\x65\x03\x04\x03\x11\x04\x22\x80\x20"
	peerPrefix   = "\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20"
	// So is the SubjectPublicKeyInfo of an ML-DSA-44 key.
	publicPrefix = "\x30\x82\x05\x32\x30\x0b\x06\x09\x60\x86\x48\x01\x65\x03\x04\x03\x11\x03\x82\x05\x21\x00"
)

// Keys are one operator's private keys.
type Keys struct {
	// Cosign is the ML-DSA-44 key that signs windows and checkpoints.
	Cosign crypto.Signer
	// Peer is the Ed25519 key that signs parcels, endorsements, votes and TLS handshakes.
	Peer crypto.Signer

	cosignSeed, peerSeed [seedSize]byte
	// agent, if it is not nil, stands in place of cosignSeed.
	agent *agentKey

	// Of keys from a file: its path, what [parseLog] makes of it, and the signer that is Cosign.
	path      string
	log       string
	dedicated *dedicated
	// pledges are the amended policies that it names.
	pledges []mtc.Hash
}

// Signers implements message.Keys.
func (k *Keys) Signers() (peer, cosign crypto.Signer) { return k.Peer, k.Cosign }

// Generate returns new random keys.
func Generate() *Keys {
	var cosign, peer [seedSize]byte
	rand.Read(cosign[:])
	rand.Read(peer[:])
	return FromSeeds(cosign, peer)
}

// FromSeeds returns the keys that two secret seeds determine.
func FromSeeds(cosign, peer [seedSize]byte) *Keys {
	_, cosignKey := mldsa44.NewKeyFromSeed(&cosign)
	return &Keys{Cosign: cosignKey, Peer: ed25519.NewKeyFromSeed(peer[:]), cosignSeed: cosign, peerSeed: peer}
}

// useAgent makes a the cosigning key, unless it is nil.
func (k *Keys) useAgent(a *agentKey) {
	if a != nil {
		k.Cosign, k.agent = a, a
	}
}

// Load reads the key file at path. It refuses a file that anyone but its owner
// may use.
func Load(path string) (*Keys, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("key file: %w", err)
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, fmt.Errorf("key file: %w", err)
	}
	if mode := info.Mode().Perm(); mode&0o077 != 0 {
		return nil, fmt.Errorf("key file %s has mode %04o, which lets other users at it: run chmod 600 on it", path, mode)
	}
	data, err := io.ReadAll(io.LimitReader(f, maxFileSize))
	if err != nil {
		return nil, fmt.Errorf("key file: %w", err)
	}
	k, err := parse(data)
	if err != nil {
		return nil, fmt.Errorf("key file %s: %w", path, err)
	}
	k.path, k.dedicated = path, &dedicated{Signer: k.Cosign, path: path}
	k.Cosign = k.dedicated
	return k, nil
}

func parse(data []byte) (*Keys, error) {
	var cosign, peer []byte
	var agent *agentKey
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if seed, ok := bytes.CutPrefix(block.Bytes, []byte(cosignPrefix)); ok && cosign == nil {
			cosign = seed
		} else if public, ok := bytes.CutPrefix(block.Bytes, []byte(publicPrefix)); ok && cosign == nil {
			var err error
			if agent, err = parseAgentKey(data, public); err != nil {
				return nil, err
			}
			cosign = make([]byte, seedSize)
		} else if seed, ok := bytes.CutPrefix(block.Bytes, []byte(peerPrefix)); ok && peer == nil {
			peer = seed
		} else {
			return nil, fmt.Errorf("unexpected or repeated %q block", block.Type)
		}
	}
	if len(cosign) != seedSize || len(peer) != seedSize {
		return nil, errors.New("want one ML-DSA-44 and one Ed25519 private key in PEM, as lantern keygen writes them")
	}
	if agent == nil && bytes.Contains(data, []byte(agentPrefix)) {
		return nil, errors.New("it names an agent, and yet has the private cosigning key: make a file without that by `lantern keygen --agent`")
	}
	log, err := parseLog(data)
	if err != nil {
		return nil, err
	}
	k := FromSeeds([seedSize]byte(cosign), [seedSize]byte(peer))
	k.log, k.pledges = log, parsePledges(data)
	k.useAgent(agent)
	return k, nil
}

// Save writes the key file for its owner alone, and syncs it.
// It never replaces a file.
func (k *Keys) Save(path string) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return fmt.Errorf("key file: %w", err)
	}
	text := encode(cosignPrefix, k.cosignSeed)
	if k.agent != nil {
		text = pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: append([]byte(publicPrefix), k.agent.public.Bytes()...)})
		text = fmt.Appendf(text, "%s%s\n", agentPrefix, k.agent.socket)
	}
	text = append(text, encode(peerPrefix, k.peerSeed)...)
	for _, pledge := range k.pledges {
		text = fmt.Appendf(text, "\n%s%s\n", pledgePrefix, pledge)
	}
	if k.log != "" {
		text = fmt.Appendf(text, "\n%s%s\n", logPrefix, k.log)
	}
	_, err = f.Write(text)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return fmt.Errorf("key file: %w", errors.Join(err, os.Remove(path)))
	}
	return nil
}

func encode(prefix string, seed [seedSize]byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: pemType, Bytes: append([]byte(prefix), seed[:]...)})
}

// Secret returns a symmetric key for one purpose. It lasts as long as the key
// file, and tells nothing of the keys in it.
func (k *Keys) Secret(purpose string) [32]byte {
	secret, _ := hkdf.Key(sha256.New, k.peerSeed[:], nil, "lantern/v1 "+purpose, 32) // fails only for a wrong length
	return [32]byte(secret)
}

// Public returns an operator's description with the two public keys filled in.
func (k *Keys) Public() policy.Operator {
	return policy.Operator{
		CosignKey: k.Cosign.Public().(*mldsa44.PublicKey),
		PeerKey:   k.Peer.Public().(ed25519.PublicKey),
	}
}

// Are reports whether these are both of an operator's keys.
func (k *Keys) Are(o *policy.Operator) bool {
	public := k.Public()
	return o.PeerKey.Equal(public.PeerKey) && o.CosignKey.Equal(public.CosignKey)
}

// Number returns the number of the operator that has these keys in p, or had them
// in a policy before it.
func (k *Keys) Number(p *policy.Policy) (int, error) {
	for q := range p.History() {
		for _, o := range q.Operators {
			if k.Are(&o) {
				return o.Number, nil
			}
		}
	}
	return 0, fmt.Errorf("no operator in policy %s has these keys; if an amendment lists them, get the policy file with `lantern amend fetch`", p.RevisionHash())
}
