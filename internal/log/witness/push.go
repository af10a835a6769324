package witness

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/transparency-dev/formats/witness"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/internal/log/logstore"
	"github.com/lantern-trust/lantern/window"
)

const (
	// interval is how often each operator asks each witness, unless batches are shorter.
	interval = time.Minute
	// timeout bounds one round with a witness.
	timeout = 30 * time.Second
	// maxAnswer has room for a witness with several post-quantum keys.
	maxAnswer = 32 << 10
	// maxRaces is how often in one round another operator may reach the witness first.
	maxRaces = 4
)

// A Pusher offers a store's newest checkpoint to witnesses, and holds the last that each has cosigned. It keeps
// nothing on disk: a witness says how far it has come, and cosigns the same checkpoint again.
type Pusher struct {
	witnesses []witness.Witness
	store     *logstore.Store
	http      *http.Client
	log       *slog.Logger
	failing   prometheus.Gauge
	held      sync.Map // of checkpoints, by the path that serves each
}

// NewPusher returns a pusher to the witnesses of a policy, which may be nil.
func NewPusher(p *Policy, store *logstore.Store, metrics prometheus.Registerer, log *slog.Logger) *Pusher {
	return &Pusher{
		witnesses: cmp.Or(p, new(Policy)).witnesses, store: store, http: logclient.NewHTTPClient(), log: log,
		failing: promauto.With(metrics).NewGauge(prometheus.GaugeOpts{
			Name: "lantern_witnesses_failing", Help: "Outside witnesses that did not cosign the last checkpoint that they were offered.",
		}),
	}
}

// Cosigned returns the checkpoint that is served at a path, or nil.
func (p *Pusher) Cosigned(path string) []byte {
	held, _ := p.held.Load(path)
	checkpoint, _ := held.([]byte)
	return checkpoint
}

// Run pushes until ctx ends. Operators take turns by their numbers, so that a witness is only seconds behind the log.
func (p *Pusher) Run(ctx context.Context, operator int) {
	pace.Each(p.witnesses, -1, func(_ int, w witness.Witness) { p.follow(ctx, w, operator) })
	p.http.CloseIdleConnections()
}

// follow pushes to one witness, and logs each new cause of failure.
func (p *Pusher) follow(ctx context.Context, w witness.Witness, operator int) {
	var last error
	for wait := time.Duration(0); pace.For(ctx, wait); wait = p.untilTurn(operator) {
		err := p.push(ctx, w)
		switch {
		case ctx.Err() != nil, errors.Is(err, errNoCheckpoint):
			continue
		case last == nil && err != nil:
			p.failing.Inc()
		case last != nil && err == nil:
			p.failing.Dec()
		}
		if err != nil && (last == nil || err.Error() != last.Error()) {
			p.log.Warn("a witness has not cosigned", "witness", w.Key.Name(), "error", err)
		}
		last = err
	}
}

func (p *Pusher) untilTurn(operator int) time.Duration {
	policy := p.store.Policy()
	every := min(interval, policy.Period)
	turn := every * time.Duration(operator) / time.Duration(len(policy.Operators))
	return every - time.Duration(time.Now().Add(-turn).UnixNano())%every
}

var errNoCheckpoint = errors.New("the log has no checkpoint yet")

// push gets the witness's cosignature on the newest checkpoint.
func (p *Pusher) push(ctx context.Context, w witness.Witness) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var old uint64 // Others have pushed since, so the first call only learns the size.
	for range 1 + maxRaces {
		checkpoint, size := p.store.Checkpoint()
		switch {
		case checkpoint == nil:
			return errNoCheckpoint
		case old > size:
			// Another operator can be a slice ahead.
			select {
			case <-p.store.Grown():
			case <-p.store.Changed():
			case <-time.After(time.Second):
			}
			if checkpoint, size = p.store.Checkpoint(); old > size {
				return fmt.Errorf("it has cosigned a log of %d entries, which is larger than this one", old)
			}
		}
		status, answer, err := p.offer(ctx, w, old, size, checkpoint)
		if err != nil {
			return err
		}
		switch status {
		case http.StatusOK:
			_, signature, err := cosigned(w, window.Origin(p.store.Policy()), append(textOf(checkpoint), answer...))
			if err == nil {
				p.held.Store(path(w), fmt.Appendf(checkpoint, "— %s %s\n", signature.Name, signature.Base64))
			}
			return err
		case http.StatusConflict:
			if old, err = strconv.ParseUint(strings.TrimSuffix(string(answer), "\n"), 10, 63); err != nil {
				return fmt.Errorf("it gives its size as %.40q", answer)
			}
		case http.StatusUnprocessableEntity:
			return errors.New("it has cosigned another log under this origin: an operator has signed a fork")
		case http.StatusNotFound, http.StatusForbidden:
			return fmt.Errorf(`it does not know this log's origin or keys (HTTP status %d): give it what "lantern vkeys" prints`, status)
		default:
			return fmt.Errorf("HTTP status %d: %.200q", status, answer)
		}
	}
	return errors.New("its size changes with each call")
}

// offer sends a checkpoint with one operator's signature at a time, until the witness knows that one's key.
// All of them together are more than a witness takes.
func (p *Pusher) offer(ctx context.Context, w witness.Witness, old, size uint64, checkpoint []byte) (status int, answer []byte, _ error) {
	proof, err := p.store.Nodes().Consistency(0, old, size)
	if err != nil {
		return 0, nil, err
	}
	head, text := fmt.Sprintf("old %d\n", old), textOf(checkpoint)
	for _, hash := range proof {
		head += base64.StdEncoding.EncodeToString(hash[:]) + "\n"
	}
	for line := range bytes.Lines(checkpoint[len(text):]) {
		if status, answer, err = p.post(ctx, w.URL, fmt.Sprintf("%s\n%s%s", head, text, line)); err != nil || status != http.StatusForbidden {
			break
		}
	}
	return status, answer, err
}

func (p *Pusher) post(ctx context.Context, url, body string) (status int, answer []byte, _ error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, url, strings.NewReader(body))
	if err != nil {
		return 0, nil, err
	}
	resp, err := p.http.Do(req)
	if err != nil {
		return 0, nil, err
	}
	defer resp.Body.Close()
	answer, err = io.ReadAll(io.LimitReader(resp.Body, maxAnswer))
	return resp.StatusCode, answer, err
}

// textOf returns a copy of a checkpoint up to its signatures.
func textOf(checkpoint []byte) []byte {
	return bytes.Clone(checkpoint[:bytes.Index(checkpoint, []byte("\n\n"))+2])
}
