package watch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os/exec"
	"time"

	"github.com/lantern-trust/lantern/internal/base/hook"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logsearch"
)

const (
	hookTimeout = 30 * time.Second
	// The pause after a failure doubles between these.
	minHookPause, maxHookPause = 250 * time.Millisecond, time.Minute
	// lastTries is how often a hook may fail in a row, once the search is over.
	lastTries = 3
)

// A Hook is told of each surprise. At most one field is set.
type Hook struct {
	URL     string // gets a POST, and answers 2xx
	Program string // reads its standard input, and exits with 0
}

// A message is what a hook is given. Chat services show its text.
type message struct {
	logsearch.Sighting
	Text string `json:"text"`
}

// check leaves the URL out of its errors, as call does, since it often has a secret.
func (h Hook) check() error {
	if u, err := url.Parse(h.URL); h.URL != "" && (err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Host == "") {
		return errors.New("--webhook: want an http or https URL")
	}
	if _, err := exec.LookPath(h.Program); h.Program != "" && err != nil {
		return fmt.Errorf("--exec takes a program, with no arguments: %w", err)
	}
	return nil
}

func (h Hook) call(ctx context.Context, s logsearch.Sighting, output io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, hookTimeout)
	defer cancel()
	body, err := json.Marshal(message{s, describe(s)})
	if err != nil {
		return err
	}
	if h.Program == "" {
		return post(ctx, h.URL, body)
	}
	program := hook.Command(ctx, h.Program)
	program.Stdin, program.Stdout, program.Stderr, program.WaitDelay = bytes.NewReader(append(body, '\n')), output, output, time.Second
	return program.Run()
}

// post follows no redirect, which would turn the call into a GET that tells nothing.
func post(ctx context.Context, address string, body []byte) error {
	r, err := http.NewRequestWithContext(ctx, http.MethodPost, address, bytes.NewReader(body))
	if err != nil {
		return err
	}
	r.Header.Set("Content-Type", "application/json")
	client := http.Client{CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	answer, err := client.Do(r)
	if err != nil {
		return errors.Unwrap(err)
	}
	defer answer.Body.Close()
	_, _ = io.CopyN(io.Discard, answer.Body, 4<<10) // to keep the connection
	if answer.StatusCode/100 != 2 {
		return fmt.Errorf("HTTP status %d", answer.StatusCode)
	}
	return nil
}

// tell calls the hook for each surprise, until ctx ends, or the search has and none is left.
// A hook that is down delays no search, and a surprise that it refuses holds up no other.
func (m *monitor) tell(ctx context.Context, searched <-chan struct{}) error {
	over := false
	for failures := 0; ctx.Err() == nil; {
		s, ok := m.state.oldestUntold()
		if !ok || m.Hook == (Hook{}) {
			if over {
				return nil
			}
			select {
			case <-m.state.enqueued:
			case <-searched:
				over = true
			case <-ctx.Done():
			}
			continue
		}
		err := m.Hook.call(ctx, s, m.Notes)
		if m.state.tried(err == nil); err == nil || ctx.Err() != nil {
			failures = 0
			continue
		}
		m.hookFailures.Add(1)
		if failures++; failures >= lastTries && pace.IsClosed(searched) {
			return fmt.Errorf("the hook has not been told of %d entries: %w", m.state.countUntold(), err)
		}
		m.note("warning: the hook failed for entry %d, and will be called again: %v", s.Index, err)
		pace.For(ctx, min(minHookPause<<min(failures-1, 16), maxHookPause))
	}
	return nil
}
