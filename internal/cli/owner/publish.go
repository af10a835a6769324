package owner

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/mtctls"
)

// publish brings the files that servers read into line with the certificates
// that the site keeps, which are newest first, and drops those that have
// expired or been revoked. It touches nothing that is right already.
func (s *site) publish(all []*kept, now time.Time) error {
	newest, live := all[0], all[:1:1]
	var over []*kept
	for _, k := range all[1:] {
		if now.Before(k.NotAfter) && !k.revoked {
			live = append(live, k)
		} else {
			over = append(over, k)
		}
	}
	if err := s.dropRevokedPrevious(over); err != nil {
		return err
	}
	for _, k := range over {
		if err := errors.Join(s.remove(k.file(standaloneSuffix)), s.remove(k.file(compactSuffix))); err != nil {
			return err
		}
	}
	if s.findKey(newest.PublicKey, nextKeyFile) != nil {
		if err := os.Rename(s.path(nextKeyFile), s.path(keyFile)); err != nil {
			return err
		}
	}

	type derived struct {
		file  string
		data  []byte
		write func(string, []byte) error
	}
	files := []derived{{serverFile, s.toServe(live, now), s.writeSecret}}
	if len(live) > 1 {
		files = append(files, derived{previousFile, encodeCertificate(previous(live, now).compact), s.write})
	}
	if newest.standalone != nil {
		files = append(files, derived{standaloneFile, encodeCertificate(newest.standalone), s.write})
	} else if err := s.dropStandaloneUnlessLike(live); err != nil {
		return err
	}
	files = append(files, derived{certificateFile, encodeCertificate(newest.compact), s.write})
	for _, d := range files {
		if s.holds(d.file, d.data) {
			continue
		}
		if err := s.oweReload(); err != nil {
			return err
		}
		if err := d.write(d.file, d.data); err != nil {
			return err
		}
	}
	return nil
}

// dropRevokedPrevious removes previous.pem if it is a revoked one of these certificates.
func (s *site) dropRevokedPrevious(over []*kept) error {
	if !slices.ContainsFunc(over, func(k *kept) bool { return k.revoked && s.holds(previousFile, encodeCertificate(k.compact)) }) {
		return nil
	}
	return errors.Join(s.oweReload(), s.remove(previousFile))
}

// dropStandaloneUnlessLike removes standalone.pem unless it is a live
// certificate for the newest one's key, which a server may go on using.
func (s *site) dropStandaloneUnlessLike(live []*kept) error {
	for _, k := range live {
		if k.standalone != nil && bytes.Equal(k.PublicKey, live[0].PublicKey) && s.holds(standaloneFile, encodeCertificate(k.standalone)) {
			return nil
		}
	}
	return s.remove(standaloneFile)
}

// lag is how far behind a client may be. For a certificate of 14 days it is what
// a Go server allows, and for a lab's it is in proportion.
func (k *kept) lag() time.Duration {
	return time.Duration(float64(mtctls.DefaultLag) * k.NotAfter.Sub(k.NotBefore).Hours() / (14 * 24))
}

func (k *kept) widelyKnown(now time.Time) bool { return now.Sub(k.NotBefore) >= k.lag() }

func (k *kept) nearlyOver(now time.Time) bool { return k.NotAfter.Sub(now) < k.lag() }

// previous returns the older certificate that clients who are behind can check.
// That is not the last but one, if a site was renewed twice in a day.
func previous(live []*kept, now time.Time) *kept {
	for _, k := range live[1:] {
		if k.widelyKnown(now) {
			return k
		}
	}
	return live[len(live)-1]
}

// toServe returns the certificate and key for a server that cannot choose for
// each client: the newest compact form that nearly all clients can check. Failing
// that it is the one that most can, which is the oldest, in the standalone form,
// which needs no recent batch. Any other is better than one that is revoked.
func (s *site) toServe(live []*kept, now time.Time) []byte {
	newest, oldest := live[0], live[0]
	needed := newest.Names
	if s.settings.Certificate != "" {
		needed = s.settings.Names // a name that the owner did not ask for hurries nothing
	}
	for _, k := range live {
		_, lacksName := lacking(k.Certificate, needed)
		// Where the owner holds the key, the server has only the newest.
		hasKey := len(k.key) > 0 && len(newest.key) > 0 || len(k.key) == len(newest.key) && bytes.Equal(k.PublicKey, newest.PublicKey)
		standsIn := k != newest && !lacksName && hasKey && k.issuedUnder(s.Policy)
		fit := !k.revoked && (k == newest || standsIn && !k.nearlyOver(now))
		if newest.revoked && standsIn || fit && k.widelyKnown(now) {
			return k.withKey(k.compact)
		} else if fit {
			oldest = k
		}
	}
	if oldest.standalone != nil {
		return oldest.withKey(oldest.standalone)
	}
	return oldest.withKey(oldest.compact)
}

// lacking returns one of the names that is not in a certificate, if any is not.
func lacking(cert *mtc.Certificate, names []string) (string, bool) {
	for _, name := range names {
		if !slices.Contains(cert.Names, name) {
			return name, true
		}
	}
	return "", false
}
