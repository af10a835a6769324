package operator

import (
	"cmp"
	"errors"
	"net/http"
	"path/filepath"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/acme"
	"github.com/lantern-trust/lantern/internal/base/admin"
	"github.com/lantern-trust/lantern/internal/operator/archive"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

func (o *Operator) openArchive(with Parts) (err error) {
	o.archive, err = archive.Open(archive.Options{
		Policy: o.policy, Self: o.number, Dir: filepath.Join(o.config.Data, archive.Folder), Disk: with.Disk,
		Log: o.store, Read: o.readWAL, Peer: o.network.Client, Caller: peer.From, Logger: o.log,
	})
	o.metrics.MustRegister(admin.Collector(func(m admin.Metrics) {
		m.Gauge("outcome_lists_missing", "Outcome lists of live batches and the last 7 days that are still to be fetched.", float64(o.archive.Missing()))
	}))
	return err
}

// peerCalls serves the calls of other operators.
func (o *Operator) peerCalls() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(archive.PeerPattern, o.archive)
	mux.Handle("GET "+api.PathNotice, o.judge.Board)
	return mux
}

func (o *Operator) readWAL(name mtc.Hash) ([]byte, error) {
	s := o.session.Load()
	if s == nil {
		return nil, errCatchingUp()
	}
	return s.wal.Read(name)
}

// archived describes a request that is older than the lists in memory.
func (d *describer) archived(id request.ID) (*api.Status, error) {
	r, results, err := d.reader.Find(id)
	if err != nil || len(results) == 0 {
		return d.unlisted(id, err)
	}
	return d.settled(cmp.Or(r, new(request.Request)), results, false) // A rejection can do without its names.
}

// unlisted describes a request for which the archive has given no outcome, and perhaps an error.
func (d *describer) unlisted(id request.ID, err error) (*api.Status, error) {
	switch {
	case errors.Is(err, archive.ErrGone):
		return nil, api.ErrExpired
	case errors.Is(err, archive.ErrNotYet):
		return nil, errFetching()
	case errors.Is(err, archive.ErrLapsed):
		return &api.Status{ID: id, State: api.Rejected, Detail: "Too few operators gave a verdict in time. Send a new request."}, nil
	case errors.Is(err, archive.ErrUnsure):
		return nil, acme.ErrForgotten
	case err != nil:
		d.log.Error("cannot read the archive", "error", err)
		return nil, err
	}
	return nil, api.ErrUnknown
}
