package main

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/lantern-trust/lantern/checker/internal/format"
)

const (
	callTimeout = time.Second
	maxAnswer   = 4 << 20
)

// An asker questions one operator, or one of its workers.
type asker struct {
	*probe
	operator int
	url      string

	// The most windows that the operator ever said it had published, at any of its doors. It does not
	// fall when the operator loses its disk, so an answer from before it has caught up shows.
	most      *atomic.Uint64
	published uint64              // that, as it was before the present call
	last      map[subject]summary // so that only changes are written
}

// A summary has what may change in an answer. Of a pending request it leaves out
// the verdicts, and of a settled one the count of windows.
type summary struct {
	settled   format.Hash // of the whole status
	problem   string
	published uint64
}

type problem struct{ Type string }

type result struct {
	Status  json.RawMessage
	Problem problem
}

func (a *asker) run(ctx context.Context) {
	for rest(ctx) {
		var health struct{ Published uint64 }
		if sample := a.sample(); len(sample) > 0 && a.call(ctx, http.MethodGet, "/v1/health", nil, &health) == nil {
			for was := a.most.Load(); was < health.Published && !a.most.CompareAndSwap(was, health.Published); {
				was = a.most.Load()
			}
			a.published = a.most.Load()
			a.ask(ctx, sample)
		}
	}
}

func (a *asker) ask(ctx context.Context, sample []request) {
	var ids []string
	for _, r := range sample {
		ids = append(ids, r.id)
	}
	body, _ := json.Marshal(map[string]any{"ids": ids}) // strings always encode
	var answer struct {
		problem // of the whole call
		Results []result
	}
	if a.call(ctx, http.MethodPost, "/v1/requests/status", body, &answer) != nil {
		return // silence breaks no promise
	}
	for i, r := range sample {
		if i < len(answer.Results) {
			a.note(r.subject, answer.Results[i])
		} else {
			a.note(r.subject, result{Problem: answer.problem})
		}
	}
}

func (a *asker) note(about subject, r result) {
	var status map[string]json.RawMessage
	_ = json.Unmarshal(r.Status, &status) // absent beside a problem
	delete(status, "inclusion")           // It may change with every slice.
	r.Status, _ = json.Marshal(status)
	now := summary{problem: r.Problem.Type, published: a.published}
	if string(status["state"]) == `"included"` {
		now = summary{settled: format.Sum(r.Status)}
	}
	if a.last[about] != now {
		a.last[about] = now
		a.write(map[string]any{
			"type": "status", "time": time.Now(), "site": about.site, "attempt": about.attempt, "operator": a.operator,
			"published": a.published, "status": r.Status, "error": r.Problem.Type,
		})
	}
}

// call decodes the answer whatever its HTTP status, since problems are JSON too.
func (a *asker) call(ctx context.Context, method, path string, body []byte, answer any) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	req, err := http.NewRequestWithContext(ctx, method, a.url+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/json")
	resp, err := http.DefaultClient.Do(req)
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	return json.NewDecoder(io.LimitReader(resp.Body, maxAnswer)).Decode(answer)
}
