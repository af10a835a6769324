// Package owner is the site owner's side of `lantern request`: it keeps one
// certificate's files in a directory, reports progress, and resumes a request
// that was interrupted. Package client does the talking.
package owner

import (
	"bytes"
	"context"
	"crypto"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

// The files in a job's directory.
const (
	accountFile     = "account.key"
	keyFile         = "key.pem"
	certificateFile = "cert.pem"
	previousFile    = "previous.pem"
	pendingFile     = "pending.json"
)

// A Job is one certificate to get. Paths that are not needed are empty.
type Job struct {
	Policy *policy.Policy
	Solver client.Solver
	// Names are as typed. Those of NamesFile and of CSR are added to them.
	Names     []string
	NamesFile string
	// At most one of CSR and Key gives the key to certify. Without either it
	// is the directory's own, which is made on first use. So is the Account.
	CSR, Key, Account string
	// Dir holds the job's files. The default is named after the first name.
	Dir string
	// New drops an interrupted request instead of resuming it.
	New bool

	Operator int            // to try first; 0 means any
	Client   client.Options // its Observe is replaced
	Progress io.Writer
}

// A run is a Job with its inputs read.
type run struct {
	Job
	client   *client.Client
	progress *progress
	account  crypto.Signer
	subject  []byte // SubjectPublicKeyInfo
	names    []string
}

// Run gets the certificate, and returns the path of its PEM file. If ctx ends
// first, running the same job again carries on with the same request.
func Run(ctx context.Context, job Job) (path string, err error) {
	r := &run{Job: job, progress: newProgress(job.Policy, job.Progress)}
	if err := r.readInputs(); err != nil {
		return "", err
	}
	lock, err := r.lockDir()
	if err != nil {
		return "", err
	}
	defer lock.Close()
	if err := r.useOwnKeys(); err != nil {
		return "", err
	}
	r.Client.Observe = r.progress.observe
	r.client = client.New(r.Policy, r.Client)

	earlier, err := r.resumable(ctx)
	if err != nil {
		return "", err
	}
	if earlier != nil {
		r.progress.printf("Resuming request %v.", earlier.ID)
		path, err := r.obtain(ctx, earlier)
		if !errors.Is(err, api.ErrExpired) && !errors.Is(err, api.ErrUnknown) {
			return path, err
		}
		r.progress.printf("That request is too old to resume.")
	}
	fresh, err := r.begin()
	if err != nil {
		return "", err
	}
	r.progress.printf("Requesting %s by %v.", strings.Join(r.names, ", "), r.Solver.Method())
	r.progress.printf("The request's ID is %v.", fresh.ID)
	return r.obtain(ctx, fresh)
}

// begin signs a new request, and saves it before anyone else hears of it.
func (r *run) begin() (*pending, error) {
	req, err := r.client.NewRequest(r.account.Public(), r.subject, r.Solver.Method(), r.names...)
	if err != nil {
		return nil, err
	}
	if err := request.Sign(r.Policy, r.account, req); err != nil {
		return nil, err
	}
	p := newPending(r.Policy, req)
	return p, p.save(r.path(pendingFile))
}

// obtain sees one request through. The request is forgotten once it has an
// outcome, and a certificate is on disk before that.
func (r *run) obtain(ctx context.Context, p *pending) (string, error) {
	if p.Receipt != nil {
		r.progress.waitFor(p.Receipt)
	}
	der, err := r.client.Obtain(ctx, client.Order{
		Request: p.request, Solver: r.Solver, Operator: r.Operator, Receipt: p.Receipt,
		Acknowledged: func(ack client.Ack) error {
			r.progress.acknowledged(ack)
			p.Receipt = ack.Receipt
			return p.save(r.path(pendingFile))
		},
	})
	switch {
	case der != nil && err != nil:
		r.progress.printf("Warning: the challenge responses are still up: %v", err)
	case der == nil && ctx.Err() != nil:
		return "", fmt.Errorf("stopped: %w\nRun the same command again to resume", err)
	case der == nil && isFinal(err):
		return "", errors.Join(err, os.Remove(r.path(pendingFile)))
	case der == nil:
		return "", err
	}
	if err := r.saveCertificate(der); err != nil {
		return "", err
	}
	return r.path(certificateFile), os.Remove(r.path(pendingFile))
}

// isFinal reports whether err is the consortium's last word on a request.
func isFinal(err error) bool {
	return errors.As(err, new(*client.RefusedError)) || errors.As(err, new(*client.RejectedError)) ||
		errors.As(err, new(*client.UnusableError)) || errors.Is(err, api.ErrExpired) || errors.Is(err, api.ErrUnknown)
}

func (r *run) saveCertificate(der []byte) error {
	cert, err := mtc.ParseCertificate(der)
	if err != nil {
		return err
	}
	text := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
	if err := r.replaceCertificate(text); err != nil {
		return err
	}
	r.progress.printf("Issued and verified: entry %d, validated by operators %v, valid until %s.",
		cert.Index, policy.Set(cert.Validators), cert.NotAfter.UTC().Format(time.RFC3339))
	return nil
}

// replaceCertificate keeps the certificate that it replaces, which a server
// needs for clients that do not have the new window yet.
func (r *run) replaceCertificate(text []byte) error {
	old, err := os.ReadFile(r.path(certificateFile))
	if err == nil && !bytes.Equal(old, text) { // a resumed run may have written it already
		err = writeFile(r.path(previousFile), old, 0o644)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return writeFile(r.path(certificateFile), text, 0o644)
}

func (r *run) path(file string) string { return filepath.Join(r.Dir, file) }

// writeFile replaces a file in one step, so a web server never loads half of it.
func writeFile(path string, data []byte, perm os.FileMode) error {
	return renameio.WriteFile(path, data, perm, renameio.WithTempDir(filepath.Dir(path)))
}
