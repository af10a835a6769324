package owner

import (
	"bytes"
	"cmp"
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
)

const (
	compactSuffix    = ".pem"
	standaloneSuffix = ".standalone.pem"
	revokedSuffix    = ".revoked" // which no server reads
	leavingSuffix    = ".leaving" // empty: the operators are about to revoke it, and a Go server is to prefer any other
	asideSuffix      = ".aside"   // follows the name of a revoked form, which a Go server then presents only if it has no other
)

// A kept certificate is one or two files in keptDir: each form, followed by the key.
// Once it is known to be revoked they are set aside, and a file with no key says so.
type kept struct {
	*mtc.Certificate
	compact    []byte        // DER; nil for a slice's certificate, until its batch has closed
	standalone []byte        // DER; nil until it has been fetched
	key        []byte        // PEM; nil if only the owner has it
	arrived    time.Time     // when clients could first hear of its batch, if that is not its notBefore
	fast       time.Duration // how much of its age is only that of a fast clock
	revoked    bool
	invalid    bool // it does not verify
	endangered bool // an amendment could end its standalone form, so it is due early
	// If it is going to be revoked: when to renew it, and to stop serving it.
	early, leaveBy time.Time
}

// newKept returns a certificate of either form. Operators sign the whole log only in format 3,
// and in earlier formats the standalone form is the compact one with signatures.
func newKept(der []byte) (k *kept, err error) {
	k = new(kept)
	if k.Certificate, err = mtc.ParseCertificate(der); err != nil {
		return nil, err
	}
	if len(k.Signatures) > 0 {
		if k.standalone = der; k.Start == 0 {
			return k, nil
		}
	}
	k.compact, err = k.WithSignatures(nil)
	return k, err
}

// der returns the compact form, or the standalone one while there is no other.
func (k *kept) der() []byte {
	if k.compact == nil {
		return k.standalone
	}
	return k.compact
}

// suffix returns that of the file which has der.
func (k *kept) suffix() string {
	if k.compact == nil {
		return standaloneSuffix
	}
	return compactSuffix
}

func parseKept(data []byte) (*kept, error) {
	block, key := pem.Decode(data)
	if block == nil {
		return nil, errors.New("no certificate in PEM")
	}
	k, err := newKept(block.Bytes)
	if err != nil {
		return nil, err
	}
	if private, err := userfile.PrivateKey(key); len(key) > 0 && (err != nil || !isKey(private, k.PublicKey)) {
		return nil, errors.New("the key is damaged, or is not the certificate's")
	}
	k.key, k.arrived = key, userfile.Arrival(data)
	return k, nil
}

// certificateIn returns the Lantern certificate in a file that servers read, without its key, or nil.
func (f *folder) certificateIn(file string) *kept {
	der, err := userfile.Load(f.path(file), userfile.Certificate)
	if err != nil {
		return nil
	}
	k, _ := newKept(der)
	return k
}

// pairIn is certificateIn with the key, if the file has that too.
func (f *folder) pairIn(file string) *kept {
	k := f.certificateIn(file)
	if k != nil {
		k.key = f.findKey(k.PublicKey, file)
	}
	return k
}

// is reports whether two are one certificate, in whatever forms: one entry, with one serial number. k may be nil.
func (k *kept) is(other *kept) bool {
	return k != nil && k.Index == other.Index && bytes.Equal(k.AppendEntry(nil), other.AppendEntry(nil))
}

func (k *kept) file(suffix string) string {
	return filepath.Join(keptDir, fmt.Sprintf("%s-%d%s", k.NotBefore.UTC().Format("20060102T150405Z"), k.Index, suffix))
}

func (k *kept) withKey(der []byte) []byte { return append(encodeCertificate(der), k.key...) }

// store writes one of k's forms in keptDir.
func (s *site) store(k *kept, suffix string, der []byte) error {
	return s.writeSecret(k.file(suffix), append(userfile.ArrivalLine(k.arrived), k.withKey(der)...))
}

// storeForms writes again all the forms that k has.
func (s *site) storeForms(k *kept) error {
	if k.standalone != nil && k.compact != nil {
		if err := s.store(k, standaloneSuffix, k.standalone); err != nil {
			return err
		}
	}
	return s.store(k, k.suffix(), k.der())
}

func (k *kept) issuedUnder(p *policy.Policy) bool {
	_, ok := p.BatchOfValidity(k.NotBefore, k.NotAfter)
	return ok && k.CAID == p.CAID
}

func newestFirst(a, b *kept) int {
	return cmp.Or(b.NotBefore.Compare(a.NotBefore), cmp.Compare(b.Index, a.Index))
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// certificates returns those that the site keeps, newest first, each as far as this
// run can judge it. A revocation is written down, so that no later run forgets it.
func (s *site) certificates(ctx context.Context) ([]*kept, error) {
	s.loadTheft()
	all, err := s.readKept()
	if err != nil {
		return nil, err
	}
	all, err = s.takeLoose(ctx, all)
	errs := []error{err}
	for _, k := range all {
		if s.judge(ctx, k); k.revoked {
			errs = append(errs, s.setAside(k))
		} else if k.standalone != nil && k.compact != nil && (!k.widelyKnown(s.now().Add(-k.fast)) || k == all[0]) && !s.soundStandalone(k) {
			k.standalone = nil
		}
	}
	if len(all) > 0 && all[0].issuedUnder(s.Policy) {
		s.newest.batch, s.newest.index = s.batchOf(all[0]), all[0].Index
	}
	s.markEarly(ctx, slices.DeleteFunc(slices.Clone(all), s.fresh.is))
	for _, k := range all {
		if s.isStolen(k.PublicKey) {
			k.early, k.leaveBy = k.NotBefore, k.NotBefore
		}
	}
	return all, errors.Join(errs...)
}

// setAside records that a certificate is revoked, and sets its forms aside.
func (s *site) setAside(k *kept) error {
	if record := encodeCertificate(k.der()); !s.holds(k.file(revokedSuffix), record) {
		if err := errors.Join(s.write(k.file(revokedSuffix), record), s.sync(keptDir)); err != nil {
			return err
		}
	}
	var errs []error
	for _, form := range k.forms() {
		if s.has(form) {
			errs = append(errs, s.spare(form), os.Rename(s.path(form), s.path(form+asideSuffix)))
		}
	}
	return errors.Join(errs...)
}

func (k *kept) forms() []string { return []string{k.file(standaloneSuffix), k.file(compactSuffix)} }

func (s *site) dropForms(k *kept) (err error) {
	for _, form := range k.forms() {
		err = errors.Join(err, s.remove(form+asideSuffix), s.remove(form))
	}
	return errors.Join(err, s.remove(k.file(leavingSuffix)))
}

func (s *site) readKept() (all []*kept, _ error) {
	files, err := os.ReadDir(s.path(keptDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		name := filepath.Join(keptDir, file.Name())
		if !strings.HasSuffix(name, compactSuffix) && !strings.HasSuffix(name, revokedSuffix) ||
			slices.ContainsFunc(all, func(k *kept) bool { return name == k.file(standaloneSuffix) }) { // which is listed last
			continue
		}
		k, err := load(s.folder, name, parseKept)
		if err != nil {
			s.printf("Warning: passing over %v", err)
			continue
		}
		if k == nil || slices.ContainsFunc(all, k.is) || k.compact != nil && name == k.file(standaloneSuffix) {
			continue
		}
		if name != k.file(k.suffix()) && name != k.file(revokedSuffix) {
			s.printf("Warning: passing over %s: its name is not its certificate's", s.path(name))
			continue
		}
		// A damaged standalone form is as good as none: it is fetched again.
		if other, _ := load(s.folder, k.file(standaloneSuffix), parseKept); k.compact != nil && other.is(k) && bytes.Equal(other.key, k.key) {
			k.standalone = other.standalone
		}
		all = append(all, k)
	}
	slices.SortFunc(all, newestFirst)
	return all, nil
}

// keep puts a certificate on disk for good, with its key if the site has that. arrived is
// when it came, or zero if that is not known.
func (s *site) keep(ctx context.Context, der []byte, arrived time.Time) (*kept, error) {
	k, err := newKept(der)
	if err != nil {
		return nil, err
	}
	if k.key = s.keyOf(k.Certificate); k.compact != nil {
		k.standalone = nil // It is fetched, and so verified.
		s.noteArrival(ctx, k, arrived)
	}
	if err := s.spareDerived(); err != nil {
		return nil, err
	}
	if err := s.makeDir(keptDir); err != nil {
		return nil, err
	}
	if err := s.storeForms(k); err != nil {
		return nil, err
	}
	return k, s.sync(keptDir)
}

// keyOf returns a certificate's key in PEM, if the site has it.
func (s *site) keyOf(cert *mtc.Certificate) []byte {
	files := []string{savedKeyFile(cert.PublicKey), keyFile, nextKeyFile, serverFile}
	if s.settings != nil && s.settings.Key != "" {
		files = append(files, s.settings.Key)
	}
	return s.findKey(cert.PublicKey, files...)
}

// addKeys completes the certificates that were kept before the site had their key.
func (s *site) addKeys(all []*kept) error {
	for _, k := range all {
		if len(k.key) > 0 {
			continue
		}
		k.key = s.keyOf(k.Certificate)
		for _, other := range all {
			if k.key == nil && len(other.key) > 0 && bytes.Equal(other.PublicKey, k.PublicKey) {
				k.key = other.key
			}
		}
		if k.key == nil || k.revoked {
			continue
		}
		if err := s.storeForms(k); err != nil {
			return err
		}
	}
	return nil
}
