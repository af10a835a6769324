package audit

import (
	"context"
	"fmt"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/window"
)

// checkEdge checks the log's edge before w's own batch, if that is of format 3. With the outline
// it must give w's root and both subtrees, and alone the root of the window before. So no signed
// subtree has anything in it but the batches and null entries.
func (e *exam) checkEdge(ctx context.Context, w *window.Signed, b *logclient.Batch) error {
	if w.Format != window.Format3 {
		return nil
	}
	answers := map[string][]byte{api.OutlinePath(b.Number): b.Outline.Marshal()}
	edge, err := obtain(ctx, e, func(ctx context.Context) (mtc.Edge, error) { return e.client.Edge(ctx, w.Window, b.Outline) })
	if err != nil || w.Number == 0 {
		return e.accuse(err, answers, w)
	}
	before, err := e.fetchWindow(ctx, w.Number-1)
	if err != nil || edge.Root() == before.Root {
		return err
	}
	answers[api.WindowPath(before.Number)] = before.Marshal()
	rewritten := fmt.Errorf("the log that a quorum signed in window %d does not extend that of window %d", w.Number, before.Number)
	return e.accuse(&logclient.WrongError{Path: api.EdgePath(w.Number), Served: edge.Marshal(), Err: rewritten}, answers, w)
}
