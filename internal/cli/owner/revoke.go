package owner

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/mtc"
)

// A Revocation is one run of `lantern revoke`. It has a Key or a Challenge, or is for a directory.
type Revocation struct {
	Options
	Certificate string // a file; or, with Compromised alone, a site's directory
	Key         string
	Challenge   Challenge
	Compromised bool

	signer crypto.Signer // in place of Key
}

// Revoke revokes a certificate, and returns a sentence that says so.
func Revoke(ctx context.Context, job Revocation) (string, error) {
	if info, err := os.Stat(job.Certificate); err == nil && info.IsDir() {
		return revokeSite(ctx, job)
	}
	return revokeFile(ctx, job)
}

func revokeFile(ctx context.Context, job Revocation) (string, error) {
	if job.Key == "" && job.Challenge.ways() == 0 {
		return "", errors.New("say how to show that the certificate is yours: --key, --standalone, --webroot or --dns-hook")
	}
	der, err := userfile.Load(job.Certificate, soleCertificate)
	if err != nil {
		return "", err
	}
	return revokeCertificate(ctx, job, der)
}

func revokeCertificate(ctx context.Context, job Revocation, der []byte) (_ string, err error) {
	v := client.Revocation{Certificate: der, Compromised: job.Compromised, Operator: job.Operator}
	cert, err := mtc.ParseCertificate(v.Certificate)
	if err != nil {
		return "", fmt.Errorf("%s: %w", job.Certificate, err)
	}
	s, err := newSession(ctx, job.Options)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	if err := s.authorize(&v, job, cert); err != nil {
		return "", err
	}
	report := s.newProgress(true)
	s.observe = func(x client.Exchange) {
		if len(x.Statuses) == 1 && x.Statuses[0] != nil {
			s.once("The revocation's ID is %v.", x.IDs[0])
		}
		report.observe(x)
	}
	v.Acknowledged = report.granted

	subject := fmt.Sprintf("certificate %d, for %s,", cert.Index, strings.Join(cert.Names, " "))
	if job.Compromised {
		subject += " and its key"
	}
	batch, err := s.client.Revoke(ctx, v)
	switch {
	case errors.Is(err, client.ErrAlreadyRevoked):
		return fmt.Sprintf("Nothing to do: the operators have already revoked %s.", strings.TrimSuffix(subject, ",")), nil
	case err != nil:
		return "", err
	}
	return fmt.Sprintf("Batch %d has revoked %s.", batch, strings.TrimSuffix(subject, ",")), nil
}

// soleCertificate returns a file's first certificate, unless another that follows is no mere chain.
func soleCertificate(data []byte) ([]byte, error) {
	blocks, err := userfile.Blocks(data, "CERTIFICATE")
	if err != nil {
		return nil, err
	}
	indexes := make(map[uint64]bool)
	for _, block := range blocks {
		if cert, err := mtc.ParseCertificate(block.Bytes); err == nil {
			indexes[cert.Index] = true
		}
	}
	if len(indexes) > 1 {
		return nil, fmt.Errorf("the file has %d different certificates: revoke each from a file of its own", len(indexes))
	}
	return blocks[0].Bytes, nil
}

// revokeSite lists the key of each live certificate in a site's directory as compromised.
// After a change of key the server still has the old one, so key.pem is not enough.
func revokeSite(ctx context.Context, job Revocation) (string, error) {
	if !job.Compromised || job.Key != "" || job.Challenge.ways() > 0 {
		return "", fmt.Errorf("%s is a directory: give --compromised alone to revoke all its keys, or name one certificate", job.Certificate)
	}
	job.Progress = newPrinter(job.Progress)
	jobs, left := job.forEachKey()
	dropped, unread := job.dropped(jobs)
	strays := job.strays(jobs, dropped)
	var revocations []func() (string, error)
	for _, job := range jobs {
		revocations = append(revocations, func() (string, error) { return revokeFile(ctx, job) })
	}
	for _, r := range dropped {
		revocations = append(revocations, func() (string, error) { return job.revokeDropped(ctx, r) })
	}
	revocations = append(revocations, func() (string, error) { return job.revokeStrays(ctx, strays) })
	said, err := sideBySide(revocations)
	return said, errors.Join(err, left, unread)
}

// sideBySide runs revocations so that they share a batch, and returns what they say.
func sideBySide(revocations []func() (string, error)) (string, error) {
	said, errs := make([]string, len(revocations)), make([]error, len(revocations))
	var running sync.WaitGroup
	for i, revoke := range revocations {
		running.Go(func() { said[i], errs[i] = revoke() })
	}
	running.Wait()
	return joinLines(said...), errors.Join(errs...)
}

func joinLines(lines ...string) string {
	return strings.Join(only(lines, func(line string) bool { return line != "" }), "\n")
}

// forEachKey returns a revocation for each different key of a site's live certificates.
// Its error names those whose key the site lacks, and the rest are to be revoked even so.
func (job Revocation) forEachKey() (jobs []Revocation, _ error) {
	f := &folder{dir: job.Certificate}
	files := []string{serverFile, certificateFile, previousFile}
	entries, err := os.ReadDir(f.path(keptDir))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		files = append(files, filepath.Join(keptDir, entry.Name()))
	}
	seen := make(map[mtc.Hash]bool)
	isNew := func(k *kept) bool {
		return k != nil && !seen[k.KeyHash] && k.issuedUnder(job.Policy) && !time.Now().After(k.NotAfter)
	}
	var lacking []error
	for _, file := range files {
		k := f.certificateIn(file)
		if !isNew(k) {
			continue
		}
		places := append([]string{savedKeyFile(k.PublicKey), keyFile}, files...)
		if i := slices.IndexFunc(places, func(place string) bool { return f.findKey(k.PublicKey, place) != nil }); i >= 0 {
			seen[k.KeyHash] = true
			jobs = append(jobs, Revocation{Options: job.Options, Certificate: f.path(file), Key: f.path(places[i]), Compromised: true})
		} else if !f.has(k.file(revokedSuffix)) {
			seen[k.KeyHash] = true
			lacking = append(lacking, fmt.Errorf("the key of %s is not in the directory, so this has not revoked it: name that file, and give --key", f.path(file)))
		}
	}
	// It may be the one that replaces these, if this is a second try.
	if set, _ := load(f, settingsFile, parseSettings); set != nil && set.Certificate != "" {
		if k := f.certificateIn(set.Certificate); isNew(k) && !f.has(k.file(revokedSuffix)) {
			lacking = append(lacking, fmt.Errorf("the site has not taken in %s, so this has not revoked its key: if that is stolen too, name that file, and give --key %s", set.Certificate, set.Key))
		}
	}
	if len(jobs) == 0 {
		return nil, fmt.Errorf("%s has no live certificate with its key, if this machine's clock is right: name a certificate, and give --key", job.Certificate)
	}
	return jobs, errors.Join(lacking...)
}

// authorize gives a revocation its signer, and its solver if it needs one.
func (s *session) authorize(v *client.Revocation, job Revocation, cert *mtc.Certificate) (err error) {
	if v.Signer = job.signer; v.Signer != nil {
		return nil
	}
	if job.Key != "" {
		v.Signer, err = userfile.Load(job.Key, userfile.PrivateKey)
		if err == nil && !job.Compromised && isKey(v.Signer, cert.PublicKey) {
			s.printf("Revoking this certificate alone. If others may have the key, add --compromised.")
		}
		return err
	}
	if err := job.Challenge.pin(); err != nil {
		return err
	}
	if v.Signer, err = newKey(nil); err != nil {
		return err
	}
	v.Solver, err = s.solver(job.Challenge)
	return err
}
