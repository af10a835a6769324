package owner

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/request"
)

const pendingVersion = 1

// pending is the file that outlasts an interruption: a request that has no
// outcome yet, and its receipt once there is one.
type pending struct {
	Version int              `json:"version"`
	ID      request.ID       `json:"id"`
	Request []byte           `json:"request"`
	Receipt *request.Receipt `json:"receipt,omitempty"`

	request *request.Request
}

func newPending(p *policy.Policy, r *request.Request) *pending {
	return &pending{Version: pendingVersion, ID: r.ID(p), Request: r.Append(nil), request: r}
}

func parsePending(data []byte) (p *pending, err error) {
	p = new(pending)
	if err := json.Unmarshal(data, p); err != nil {
		return nil, err
	}
	if p.Version != pendingVersion {
		return nil, fmt.Errorf("version %d, and this release reads version %d", p.Version, pendingVersion)
	}
	p.request, err = request.Parse(p.Request)
	return p, err
}

func (p *pending) save(path string) error {
	data, err := json.MarshalIndent(p, "", "  ")
	if err != nil {
		return err
	}
	return writeFile(path, append(data, '\n'), 0o644)
}

// resumable returns the interrupted request, if there is one and it asks for
// what this run does.
func (r *run) resumable(ctx context.Context) (*pending, error) {
	p, err := userfile.Load(r.path(pendingFile), parsePending)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("%w; delete the file to start a new request", err)
	}
	account, err := x509.MarshalPKIXPublicKey(r.account.Public())
	if err != nil {
		return nil, err
	}
	old := p.request
	if r.New || old.ID(r.Policy) != p.ID || old.Method != r.Solver.Method() || !slices.Equal(old.Names, r.names) ||
		!bytes.Equal(old.Key, r.subject) || !bytes.Equal(old.Account, account) {
		r.abandon(ctx, p)
		return nil, nil
	}
	if p.Receipt != nil && p.Receipt.Verify(r.Policy, p.ID) != nil {
		p.Receipt = nil // submitting again gets another
	}
	return p, nil
}

// abandon takes down an earlier request's responses, if this run's solver can.
func (r *run) abandon(ctx context.Context, p *pending) {
	r.progress.printf("Dropping the unfinished request %v, and starting anew.", p.ID)
	if p.request.Method != r.Solver.Method() {
		return
	}
	challenges, err := client.Challenges(r.Policy, p.request)
	if err == nil {
		err = r.Solver.Remove(ctx, challenges)
	}
	if err != nil {
		r.progress.printf("Warning: its challenge responses are still up: %v", err)
	}
}
