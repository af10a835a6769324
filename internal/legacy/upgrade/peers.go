package upgrade

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/internal/legacy/archive"
	"github.com/lantern-trust/lantern/internal/legacy/pledge"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
	"github.com/lantern-trust/lantern/policy"
)

// What peers ask for. The first three are answered with a word.
const (
	pathPledges  = "/upgrade/pledges"
	pathStart    = "/upgrade/start"
	pathDecided  = "/upgrade/decided"
	pathStaged   = "/upgrade/staged"
	pathHeld     = "/upgrade/held"     // all IDs
	pathRequests = "/upgrade/requests" // the holds that have the IDs in the call
	pathStances  = "/upgrade/stances"  // a byte for each ID in the call
)

const (
	maxPledges  = 64 << 10
	maxStart    = 16 << 20 // over the largest window and header
	callTimeout = 10 * time.Second
)

// A word is what an operator says of slice 0, to its peers or on its disk.
type word struct {
	pledge.Statement
	signature      []byte // its own, on a window that it has decided and the log lacked
	window, header []byte // of a [beginning]
	holds          bool   // it keeps held requests; only for peers
}

func (w *word) marshal() []byte {
	var out wire.Writer
	for _, part := range [][]byte{w.Marshal(), w.signature, w.window, w.header} {
		out.Bytes(part)
	}
	if w.holds {
		out.Bool(true)
	}
	out.Hash(sha256.Sum256(out))
	return out
}

func parseWord(data []byte) (*word, error) {
	r := wire.NewReader(data)
	s, err := pledge.Parse(r.Bytes())
	w := &word{s, r.Bytes(), r.Bytes(), r.Bytes(), r.Len() > sha256.Size && r.Bool()}
	if sum := sha256.Sum256(data[:len(data)-r.Len()]); r.Hash() != sum {
		r.Fail("wrong checksum")
	}
	if err := errors.Join(r.Done(), err); err != nil {
		return nil, err
	}
	return w, nil
}

// Register adds the calls that peers make.
func (u *Upgrade) Register(mux *http.ServeMux) {
	mux.Handle(archive.PeerPattern, u.archive)
	mux.HandleFunc("POST "+pathPledges, func(out http.ResponseWriter, _ *http.Request) {
		if w := u.word.Load(); w != nil {
			_, _ = out.Write((&word{Statement: w.Statement, signature: w.signature, holds: u.holds.Load()}).marshal()) // The peer asks again.
		}
	})
	mux.HandleFunc("POST "+pathStart, func(out http.ResponseWriter, _ *http.Request) {
		if w := u.word.Load(); w != nil {
			_, _ = out.Write(w.marshal()) // likewise
		}
	})
	mux.HandleFunc("POST "+pathDecided, u.serveDecided)
	mux.HandleFunc("POST "+pathStaged, u.serveStaged)
	mux.HandleFunc("POST "+pathHeld, u.serveHeld)
	mux.HandleFunc("POST "+pathRequests, u.serveRequests)
	mux.HandleFunc("POST "+pathStances, u.serveStances)
}

// peers returns the other members, and those who were before the last amendment.
func (u *Upgrade) peers() policy.Set {
	p := u.Log.Policy()
	return (p.Members() | p.Left()) &^ policy.Set(0).With(u.Self)
}

func (u *Upgrade) ask(ctx context.Context, peer int, path string) (*word, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	limit := maxPledges
	if path != pathPledges {
		limit = maxStart
	}
	data, err := u.call(ctx, peer, path, nil, limit)
	if err != nil {
		return nil, err
	}
	return parseWord(data)
}

// call returns the first limit bytes of a peer's answer.
func (u *Upgrade) call(ctx context.Context, peer int, path string, body []byte, limit int) ([]byte, error) {
	answer, err := u.open(ctx, peer, path, body)
	if err != nil {
		return nil, err
	}
	defer answer.Close()
	return io.ReadAll(io.LimitReader(answer, int64(limit)))
}

func (u *Upgrade) open(ctx context.Context, peer int, path string, body []byte) (io.ReadCloser, error) {
	call, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://peer"+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	resp, err := u.Peer(peer).Do(call)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode != http.StatusOK {
		return nil, errors.Join(errors.New(resp.Status), resp.Body.Close())
	}
	return resp.Body, nil
}
