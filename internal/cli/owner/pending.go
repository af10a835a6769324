package owner

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"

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
	// After is the index of a certificate that the site had already, and that would pass for the answer.
	After uint64 `json:"after,omitempty"`
	// Settings, if set, replace the site's once they have brought a certificate, so that a
	// mistake in a later command cannot stop its renewals.
	Settings string `json:"settings,omitempty"`
	// Replaces is the edition of the site's settings that those are meant for.
	Replaces string `json:"replaces,omitempty"`

	request *request.Request
}

func newPending(p *policy.Policy, r *request.Request) *pending {
	return &pending{Version: pendingVersion, ID: r.ID(p), Request: r.Append(nil), request: r}
}

// newPending returns a request that none of the site's certificates answers, though one may be of its batch.
func (s *site) newPending(r *request.Request) *pending {
	p := newPending(s.Policy, r)
	if s.newest.batch >= r.Batch {
		p.After = s.newest.index
	}
	return p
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

// asksFor reports whether the request is for the same as r, under policy p.
func (p *pending) asksFor(policy *policy.Policy, r *request.Request) bool {
	old := p.request
	return old.ID(policy) == p.ID && old.Method == r.Method && slices.Equal(old.Names, r.Names) &&
		bytes.Equal(old.Key, r.Key) && bytes.Equal(old.Account, r.Account)
}

// timely reports whether the request can still bring a live certificate while a batch is
// open. One that is dated ahead was made while the clock was wrong, and no operator takes it.
func (p *pending) timely(policy *policy.Policy, open uint64) bool {
	return (p.Receipt != nil || p.request.Batch <= open) && open < p.request.Batch+uint64(policy.WindowLength)
}

// answeredBy reports whether k is the certificate that the request asked for.
func (p *pending) answeredBy(policy *policy.Policy, k *kept) bool {
	return p.request.ID(policy) == p.ID && (p.After == 0 || k.Index > p.After) && !k.NotAfter.Before(policy.NotAfter(p.request.Batch)) &&
		slices.Equal(k.Names, p.request.Names) && bytes.Equal(k.PublicKey, p.request.Key)
}

func (s *site) loadPending() (err error) {
	if s.pending, err = load(s.folder, pendingFile, parsePending); err != nil {
		return fmt.Errorf("%w; delete the file to start a new request", err)
	}
	return nil
}

// savePending makes p the site's request. It also makes last the keys that were
// made for it, so it must come before anyone hears of the request.
func (s *site) savePending(p *pending) error {
	s.pending, s.answered = p, false
	if s.settings != s.recorded {
		settings, err := s.settings.marshal()
		if err != nil {
			return err
		}
		p.Settings, p.Replaces = string(settings), s.edition
	}
	data, err := json.MarshalIndent(p, "", "  ")
	if err != nil {
		return err
	}
	if err := s.write(pendingFile, append(data, '\n')); err != nil {
		return err
	}
	return s.sync("")
}
