package owner

import (
	"bytes"
	"cmp"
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
)

// A kept certificate is one or two files in keptDir: each form, followed by the key.
type kept struct {
	*mtc.Certificate
	compact    []byte // DER
	standalone []byte // DER; nil until it has been fetched
	key        []byte // PEM; nil if only the owner has it
	revoked    bool
	early      time.Time // when the operators want it renewed, if they have asked
}

func parseKept(data []byte) (*kept, error) {
	block, key := pem.Decode(data)
	if block == nil {
		return nil, errors.New("no certificate in PEM")
	}
	if rest, _ := pem.Decode(key); len(key) > 0 && rest == nil {
		return nil, errors.New("the key is damaged")
	}
	cert, err := mtc.ParseCertificate(block.Bytes)
	return &kept{Certificate: cert, compact: block.Bytes, key: key}, err
}

func (k *kept) file(suffix string) string {
	return filepath.Join(keptDir, fmt.Sprintf("%s-%d%s", k.NotBefore.UTC().Format("20060102T150405Z"), k.Index, suffix))
}

func (k *kept) withKey(der []byte) []byte { return append(encodeCertificate(der), k.key...) }

func (k *kept) issuedUnder(p *policy.Policy) bool {
	_, ok := p.BatchOf(k.NotBefore)
	return ok && k.CAID == p.CAID
}

func newestFirst(a, b *kept) int {
	return cmp.Or(b.NotBefore.Compare(a.NotBefore), cmp.Compare(b.Index, a.Index))
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

// certificates returns those that the site keeps, newest first. It first takes
// in what was put in the directory by an earlier release, or by hand.
func (s *site) certificates() ([]*kept, error) {
	all, err := s.readKept()
	if err != nil {
		return nil, err
	}
	loose := []string{certificateFile}
	if len(all) == 0 {
		loose = []string{previousFile, certificateFile}
	}
	for _, file := range loose {
		der, err := userfile.Load(s.path(file), userfile.Certificate)
		if err != nil {
			continue
		}
		cert, err := mtc.ParseCertificate(der)
		if err != nil || len(all) > 0 && newestFirst(&kept{Certificate: cert}, all[0]) >= 0 {
			continue
		}
		k, err := s.keep(der)
		if err != nil {
			return nil, err
		}
		all = slices.Insert(all, 0, k)
	}
	return all, nil
}

func (s *site) readKept() (all []*kept, _ error) {
	files, err := os.ReadDir(s.path(keptDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, file := range files {
		name := filepath.Join(keptDir, file.Name())
		if !strings.HasSuffix(name, compactSuffix) || strings.HasSuffix(name, standaloneSuffix) {
			continue
		}
		k, err := load(s.folder, name, parseKept)
		if err != nil {
			s.printf("Warning: passing over %v", err)
			continue
		}
		// A damaged standalone form is as good as none: it is fetched again.
		if other, _ := load(s.folder, k.file(standaloneSuffix), parseKept); other != nil && other.Certificate != nil && bytes.Equal(other.key, k.key) {
			k.standalone = other.compact
		}
		all = append(all, k)
	}
	slices.SortFunc(all, newestFirst)
	return all, nil
}

// keep puts a certificate on disk for good, with its key if the site has that.
func (s *site) keep(der []byte) (*kept, error) {
	cert, err := mtc.ParseCertificate(der)
	if err != nil {
		return nil, err
	}
	der, err = cert.WithSignatures(nil) // it may have been rebuilt in the other form
	if err != nil {
		return nil, err
	}
	k := &kept{Certificate: cert, compact: der, key: s.keyOf(cert)}
	if !s.has(keptDir) {
		if err := errors.Join(os.Mkdir(s.path(keptDir), 0o755), s.sync("")); err != nil {
			return nil, err
		}
	}
	if err := s.writeSecret(k.file(compactSuffix), k.withKey(der)); err != nil {
		return nil, err
	}
	return k, s.sync(keptDir)
}

// keyOf returns a certificate's key in PEM, if the site has it.
func (s *site) keyOf(cert *mtc.Certificate) []byte {
	files := []string{keyFile, nextKeyFile}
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
		if k.key = s.keyOf(k.Certificate); k.key == nil {
			continue
		}
		if k.standalone != nil {
			if err := s.writeSecret(k.file(standaloneSuffix), k.withKey(k.standalone)); err != nil {
				return err
			}
		}
		if err := s.writeSecret(k.file(compactSuffix), k.withKey(k.compact)); err != nil {
			return err
		}
	}
	return nil
}
