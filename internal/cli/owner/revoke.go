package owner

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/verify"
)

// A Revocation is one run of `lantern revoke`. It has a Key or a Challenge, or is for a directory.
type Revocation struct {
	Options
	Certificate string  // a file; or, with Compromised alone, a site's directory
	Entry       *uint64 // in place of Certificate
	Key         string
	Challenge   Challenge
	Compromised bool
}

// Revoke revokes a certificate, and returns a sentence that says so.
func Revoke(ctx context.Context, job Revocation) (string, error) {
	if info, err := os.Stat(job.Certificate); err == nil && info.IsDir() {
		return revokeSite(ctx, job)
	}
	return revokeFile(ctx, job)
}

func revokeFile(ctx context.Context, job Revocation) (_ string, err error) {
	if job.Key == "" && job.Challenge.ways() == 0 {
		return "", errors.New("say how to show that the certificate is yours: --key, --standalone, --webroot or --dns-hook")
	}
	der, err := job.certificate(ctx)
	if errors.Is(err, verify.ErrRevoked) && !job.Compromised {
		return fmt.Sprintf("Nothing to do: the operators have already revoked entry %d.", *job.Entry), nil
	} else if err != nil {
		return "", err
	}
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

func (job Revocation) certificate(ctx context.Context) ([]byte, error) {
	if job.Entry == nil {
		return userfile.Load(job.Certificate, soleCertificate)
	}
	log, err := logsearch.Open(job.Policy, nil)
	if err != nil {
		return nil, err
	}
	return log.Entry(ctx, *job.Entry)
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
	session, err := newSession(ctx, job.Options)
	if err != nil {
		return "", err
	}
	session.newestWindow(ctx)
	s := &site{session: session, folder: &folder{dir: job.Certificate}}
	keys, left := s.loot()
	s.listKeys(ctx, keys) // which also looks for their certificates in the log
	if !slices.ContainsFunc(slices.Collect(maps.Values(keys)), func(key *takenKey) bool { return key.certificate != nil || key.requests != nil }) {
		left = errors.Join(left, fmt.Errorf("%s has no live certificate with its key, if this machine's clock is right: name a certificate, and give --key", s.dir))
	}
	left = errors.Join(left, s.notTakenIn(keys), keys.failures(keys))
	listed, last := keys.acknowledged()
	if listed == 0 && left != nil {
		return "", left
	} else if listed == 0 {
		s.setAsideRevoked(ctx)
		return "Nothing to do: the operators have already revoked its keys.", nil
	}
	s.printf("Acknowledged: %d keys are in batch %d, whether or not you wait.", listed, last)
	if err := s.awaitList(ctx, keys, last); err != nil && left != nil {
		return "", fmt.Errorf("%s\n%w", err.Error(), left) // which decides the exit status
	} else if err != nil {
		return "", err
	}
	s.setAsideRevoked(ctx)
	return fmt.Sprintf("Batch %d has revoked %d keys, and all their certificates.", last, listed), left
}

// setAsideRevoked lets the proxy fall back on an ordinary certificate. The directory may be only a copy, so it is no error if it cannot.
func (s *site) setAsideRevoked(ctx context.Context) {
	if s.checkTrusted() != nil {
		return
	}
	locked, err := openFolder(s.dir)
	if err != nil { // Another run may be seeing to it.
		return
	}
	defer locked.Close()
	s.folder, locked.notes = locked, s.printer
	all, err := s.readKept()
	for _, k := range all {
		if s.judge(ctx, k); k.revoked {
			err = errors.Join(err, s.setAside(k))
		}
	}
	if err != nil {
		s.printf("Warning: run lantern renew, since %s may still serve what is revoked: %v", s.dir, err)
	}
}

// notTakenIn names a certificate that the site's ACME client has for none of the keys.
// It may be the one that replaces them.
func (s *site) notTakenIn(keys loot) error {
	set, _ := load(s.folder, settingsFile, parseSettings)
	if set == nil || set.Certificate == "" {
		return nil
	}
	der, _ := s.givenCertificate(set)
	if k, _ := newKept(der); k != nil && s.isLive(k) && keys[string(k.PublicKey)] == nil && !s.has(k.file(revokedSuffix)) {
		return fmt.Errorf("the site has not taken in %s, so this has not revoked its key: if that is stolen too, use lantern stolen", set.Certificate)
	}
	return nil
}

// authorize gives a revocation its signer, and its solver if it needs one.
func (s *session) authorize(v *client.Revocation, job Revocation, cert *mtc.Certificate) (err error) {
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
	if v.Solver, err = s.solver(job.Challenge); job.Challenge.Standalone != "" {
		v.Solver = briefServer{v.Solver, &s.server, job.Challenge.Standalone}
	}
	return err
}
