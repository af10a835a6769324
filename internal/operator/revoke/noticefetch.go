package revoke

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/request"
)

// Run keeps asking each peer for a newer notice, until ctx ends, and returns nil.
// peer returns a client whose calls go to that operator's board.
func (b *Board) Run(ctx context.Context, self int, peer func(operator int) *http.Client) error {
	var fetching sync.WaitGroup
	defer fetching.Wait()
	fetching.Go(func() { // apart from the polls, so that a liar cannot hold those up
		for pause := pollPause; pace.For(ctx, pause); {
			if pause = pollPause; b.fetchLarge(ctx, peer) {
				pause = largePause
			}
		}
	})
	for pause := time.Duration(0); pace.For(ctx, pause); pause = min(b.log.Policy().Period, pollPause) {
		b.poll(ctx, self, peer)
	}
	return nil
}

// poll asks all peers at once. A notice is announced to f+1 operators, so any quorum has one of those.
func (b *Board) poll(ctx context.Context, self int, peer func(operator int) *http.Client) {
	type answer struct {
		operator int
		notice   *api.Notice
		err      error
	}
	began, p := time.Now(), b.log.Policy()
	answers, waiting := make(chan answer), 0
	for operator := range p.Members().All() {
		if operator != self {
			waiting++
			go func() {
				notice, err := b.fetch(ctx, peer(operator), maxPolled, pollTimeout)
				if errors.Is(err, errLarge) {
					b.large.Store(operator, nil)
				}
				answers <- answer{operator, notice, err}
			}()
		}
	}
	var poll api.NoticePoll
	for answered := 0; waiting > 0; {
		a := <-answers
		if waiting--; a.err == nil {
			answered++
			a.err = poll.Hear(p, a.operator, a.notice)
		}
		if a.err != nil {
			b.logger.Debug("cannot fetch a notice of early renewal", "peer", a.operator, "error", a.err)
		}
		if b.keepUp(poll.Newest) && answered >= p.Quorum-1 && (waiting == 0 || !poll.InDoubt()) {
			b.heard.Store(&began)
		}
	}
}

// fetchLarge asks in turn the peers whose notices were too large for a poll, and reports whether
// there were any. Once the board has the notice, the rest have nothing to send.
func (b *Board) fetchLarge(ctx context.Context, peer func(operator int) *http.Client) (asked bool) {
	var poll api.NoticePoll
	p := b.log.Policy()
	for operator := range p.Members().All() {
		if _, large := b.large.LoadAndDelete(operator); !large {
			continue
		}
		asked = true
		notice, err := b.fetch(ctx, peer(operator), api.MaxBodySize, largeTimeout)
		if err == nil {
			err = poll.Hear(p, operator, notice)
		}
		if err != nil {
			b.logger.Debug("cannot fetch a notice of early renewal", "peer", operator, "error", err)
		}
		if !b.keepUp(poll.Newest) {
			break
		}
	}
	return asked
}

// keepUp reports whether the board has a peer's notice, which may be nil, or a better one.
func (b *Board) keepUp(d *request.Decision) bool {
	if held := b.Notice(); d == nil || held != nil && !d.Replaces(held) {
		return true
	}
	err := b.post(d)
	if err != nil {
		b.logger.Debug("cannot take a peer's notice of early renewal", "error", err)
	}
	return err == nil
}

func (b *Board) fetch(ctx context.Context, peer *http.Client, most int, timeout time.Duration) (*api.Notice, error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	call, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://peer"+api.NoticePath(b.Notice()), nil)
	if err != nil {
		return nil, err
	}
	query := call.URL.Query()
	query.Set("most", strconv.Itoa(most))
	call.URL.RawQuery = query.Encode()
	resp, err := peer.Do(call)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusRequestEntityTooLarge {
		return nil, errLarge
	}
	if resp.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("HTTP status %d", resp.StatusCode)
	}
	body, err := io.ReadAll(io.LimitReader(resp.Body, int64(most)+1))
	if err != nil {
		return nil, err
	}
	if len(body) > most { // A liar sends it anyway.
		return nil, errLarge
	}
	notice := new(api.Notice)
	return notice, json.Unmarshal(body, notice)
}
