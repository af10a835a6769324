package chromium

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/mtctls"
	"github.com/lantern-trust/lantern/window"
)

// Follow runs the updater until ctx ends, and writes the profile whenever the view
// is no longer the one written: a late signature changes it too. It passes each
// failure to report, and tries again.
func (p *Profile) Follow(ctx context.Context, u *mtctls.Updater, written window.View, report func(error)) {
	var updating sync.WaitGroup
	defer updating.Wait()
	updating.Go(func() { u.Run(ctx, report) })
	for pace.For(ctx, min(p.Policy.Period/4, 15*time.Second)) {
		view := u.Verifier().View()
		if bytes.Equal(view.Marshal(), written.Marshal()) {
			continue
		}
		if batch := view[0].Number; view.Newest(p.Policy).At(batch).Members()&^view.Signers(batch) != 0 {
			// A source may be hiding signatures, and no handshake of Chromium's asks for them.
			limited, cancel := context.WithTimeout(ctx, 15*time.Second)
			_ = u.Refresh(limited) // Run reports sources that fail.
			cancel()
			view = u.Verifier().View()
		}
		if _, err := p.Write(ctx, view, time.Now()); err == nil {
			written = view
		} else if ctx.Err() == nil {
			report(err)
		}
	}
}
