// Package owner is the site owner's side of `lantern request`, `install` and
// `renew`. It keeps each certificate's files in a directory, resumes a request
// that was interrupted, and reports progress. Package client does the talking.
//
// Wherever a run is cut off, the next finishes its work. A request and its key
// are on disk before the request is sent. A certificate is kept, with its key,
// by one rename, and every file that servers read is derived from those kept.
//
// Each rule has one place. toServe alone chooses what server.pem has, spare keeps every
// private key and other CA's certificate, and alarm judges a site by what it serves, however its run went.
package owner

import (
	"context"
	"fmt"
	"io"
	"sync"

	"github.com/lantern-trust/lantern/client"
	"github.com/lantern-trust/lantern/internal/base/files"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/policy"
)

// Options are what every run needs.
type Options struct {
	Policy   *policy.Policy
	Operator int            // to try first; 0 means any
	Client   client.Options // its Observe is replaced
	Progress io.Writer
}

// A session is what the sites of one run share.
type session struct {
	Options
	*printer
	client      *client.Client
	observe     func(client.Exchange) // set before any request is sent
	standalones *maker
	compacts    *maker
	revocations revocations
	notice      notice
	// published has, by batch, a func() time.Time that asks once when it was signed.
	published sync.Map
	// stores has, by path, a func that reads an ACME client's file once, if that is a store.
	stores sync.Map
	// reloading has a *sync.Mutex for each reload command, held while it runs.
	reloading sync.Map
	server    challengeServer
	// connections is how many each of its addresses may have; 0 means any number.
	connections int
	fileShares
}

func newSession(ctx context.Context, o Options) (*session, error) {
	builder, err := mtctls.NewBuilder(o.Policy, mtctls.Options{HTTP: o.Client.HTTP})
	if err != nil {
		return nil, err
	}
	s := &session{Options: o, printer: newPrinter(o.Progress), fileShares: newFileShares(files.OfProcess())}
	s.standalones = &maker{printer: s.printer, what: standaloneFile, make: builder.Standalone}
	s.compacts = &maker{printer: s.printer, what: "compact form", make: builder.Compact}
	if s.revocations.updater, err = mtctls.NewUpdater(o.Policy, mtctls.Options{HTTP: o.Client.HTTP, Now: o.Client.Now}); err != nil {
		return nil, err
	}
	s.observe = func(client.Exchange) {}
	s.Client.Observe = func(x client.Exchange) { s.observe(x) }
	s.client = client.New(s.Policy, s.Client)
	if o.Operator != 0 && o.Policy.Operator(o.Operator) == nil {
		if s.client.LearnAmendments(ctx); s.client.Policy().Operator(o.Operator) == nil {
			return nil, fmt.Errorf("the policy has no operator %d; it has %v", o.Operator, s.client.Policy().Members())
		}
	}
	return s, nil
}

func (s *session) Close() error { return s.server.Close() }
