package owner

import (
	"bytes"
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"fmt"

	"github.com/cloudflare/circl/sign"

	"github.com/lantern-trust/lantern/internal/base/userfile"
)

// account returns the key that signs the site's requests.
func (s *site) account() (crypto.Signer, error) {
	if s.settings.Account != "" {
		return s.readKey(s.settings.Account)
	}
	if err := s.retireAccount(); err != nil {
		return nil, err
	}
	s.madeAccount = s.madeAccount || !s.has(accountFile)
	return s.ownKey(accountFile, nil)
}

// subject returns the key to certify, as a SubjectPublicKeyInfo. It saves the private
// half, since the file that has it may be replaced before the certificate comes.
func (s *site) subject(change bool) (spki []byte, err error) {
	if !change || !s.changingKey() || s.answered { // no later request may have a key that was made for another
		if err := s.remove(nextKeyFile); err != nil {
			return nil, err
		}
	}
	var key crypto.Signer
	switch {
	case s.settings.PublicKey != "":
		return s.foreignSubject()
	case s.settings.Key != "":
		key, err = s.readKey(s.settings.Key)
	case change:
		old, _ := s.readKey(keyFile) // only its kind matters
		key, err = s.ownKey(nextKeyFile, old)
	default:
		key, err = s.ownKey(keyFile, nil)
	}
	if err != nil {
		return nil, err
	}
	return s.saveSigner(key)
}

// foreignSubject returns the key of a CSR. The server is given that beside server.pem, so no run can
// change the two together a day later, and changing server.pem now would lock browsers out.
func (s *site) foreignSubject() ([]byte, error) {
	spki, err := base64.StdEncoding.DecodeString(s.settings.PublicKey)
	k := s.certificateIn(serverFile)
	if err != nil || k == nil || bytes.Equal(k.PublicKey, spki) || len(overlap(k.Names, s.settings.Names)) == 0 ||
		k.compact == nil || !k.issuedUnder(s.Policy) || k.nearlyOver(s.now()) || s.has(k.file(revokedSuffix)) || s.isStolen(k.PublicKey) {
		return spki, err
	}
	return nil, fmt.Errorf("the CSR is for another key than %s, which browsers need for a day after a new certificate is issued: "+
		"request into a new directory with --out, and then give the server that one's %s and the new key together", s.path(serverFile), serverFile)
}

// changingKey reports whether the unfinished request is for a new key.
func (s *site) changingKey() bool {
	return s.pending != nil && s.findKey(s.pending.request.Key, nextKeyFile) != nil
}

// forcedToChangeKey is changingKey for a change that no setting asked for, as from a key
// that is listed. It has lost its point if the owner has replaced key.pem since.
func (s *site) forcedToChangeKey() bool {
	if !s.changingKey() {
		return false
	}
	asked := s.recorded
	if s.pending.Settings != "" {
		asked, _ = parseSettings([]byte(s.pending.Settings))
	}
	old := s.certificateIn(certificateFile)
	return asked != nil && !asked.NewKey && (old == nil || !s.has(keyFile) || s.findKey(old.PublicKey, keyFile) != nil)
}

func (f *folder) readKey(file string) (crypto.Signer, error) {
	return userfile.Load(f.path(file), userfile.PrivateKey)
}

// ownKey reads one of the directory's keys, or makes it if there is no such file.
func (s *site) ownKey(file string, like crypto.Signer) (crypto.Signer, error) {
	if s.has(file) {
		return s.readKey(file)
	}
	key, err := newKey(like)
	if err != nil {
		return nil, err
	}
	text, err := userfile.EncodePrivateKey(key)
	if err != nil {
		return nil, err
	}
	if err := s.writeSecret(file, text); err != nil {
		return nil, err
	}
	s.say("Made a key, %s.", s.path(file))
	return key, nil
}

// newKey returns a key of the same kind and size as like; for nil, of P-256.
func newKey(like crypto.Signer) (crypto.Signer, error) {
	switch like := like.(type) {
	case *ecdsa.PrivateKey:
		return ecdsa.GenerateKey(like.Curve, rand.Reader)
	case *rsa.PrivateKey:
		return rsa.GenerateKey(rand.Reader, like.N.BitLen())
	case ed25519.PrivateKey:
		_, key, err := ed25519.GenerateKey(rand.Reader)
		return key, err
	case sign.PrivateKey:
		_, key, err := like.Scheme().GenerateKey()
		return key, err
	}
	return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
}

// findKey returns in PEM the private half of spki, if one of the files has it.
func (f *folder) findKey(spki []byte, files ...string) []byte {
	for _, file := range files {
		if key, err := f.readKey(file); err == nil && isKey(key, spki) {
			text, _ := userfile.EncodePrivateKey(key) // it was read from that form
			return text
		}
	}
	return nil
}

func isKey(key crypto.Signer, spki []byte) bool {
	its, err := userfile.SPKI(key)
	return err == nil && bytes.Equal(its, spki)
}
