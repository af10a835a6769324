package owner

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/mtc"
)

// A Revocation is one run of `lantern revoke`. It has a Key or a Challenge.
type Revocation struct {
	Options
	Certificate string // files
	Key         string
	Challenge   Challenge
	Compromised bool
}

// Revoke revokes a certificate, and returns a sentence that says so.
func Revoke(ctx context.Context, job Revocation) (_ string, err error) {
	v := client.Revocation{Compromised: job.Compromised, Operator: job.Operator}
	if v.Certificate, err = userfile.Load(job.Certificate, userfile.Certificate); err != nil {
		return "", err
	}
	cert, err := mtc.ParseCertificate(v.Certificate)
	if err != nil {
		return "", fmt.Errorf("%s: %w", job.Certificate, err)
	}
	s, err := newSession(job.Options)
	if err != nil {
		return "", err
	}
	defer func() { err = errors.Join(err, s.Close()) }()
	if err := s.authorize(&v, job, cert); err != nil {
		return "", err
	}
	report := newProgress(s.Policy, s.printer)
	s.connect(func(x client.Exchange) {
		if len(x.Receipts) == 1 && x.Receipts[0] != nil {
			s.once("The revocation's ID is %v.", x.IDs[0])
		}
		report.observe(x)
	})
	v.Acknowledged, report.retry = report.acknowledged, "run the command again"

	subject := fmt.Sprintf("certificate %d, for %s,", cert.Index, strings.Join(cert.Names, " "))
	if job.Compromised {
		subject += " and its key"
	}
	batch, err := s.client.Revoke(ctx, v)
	switch {
	case errors.Is(err, client.ErrAlreadyRevoked):
		return fmt.Sprintf("Nothing to do: an earlier batch has revoked %s.", strings.TrimSuffix(subject, ",")), nil
	case err != nil:
		return "", err
	}
	return fmt.Sprintf("Batch %d has revoked %s.", batch, strings.TrimSuffix(subject, ",")), nil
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
	v.Solver, err = s.solver(job.Challenge)
	return err
}
