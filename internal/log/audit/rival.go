package audit

import (
	"context"
	"fmt"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/mtc"
)

// checkRivals holds the tree of a source's open batch to the checkpoints of the references that are listed before it.
// No window shows such a fork. The side with the larger log has the tiles that do.
func (t *tree) checkRivals(ctx context.Context) error {
	e, compared := t.exam, map[mtc.Subtree]bool{t.log: true}
	for _, w := range e.known.rivals {
		if w.client.URL() == e.client.URL() {
			break
		}
		log, err := w.client.CheckCheckpoint(w.checkpoint, t.windows...)
		if err != nil || compared[log] || len(t.windows) > 0 && log.End <= t.windows[0].Size {
			continue
		}
		if log.End <= t.log.End {
			if err := t.checkExtends(ctx, w.checkpoint, log); err != nil {
				return err
			}
		} else {
			larger := &tree{exam: &exam{Options: e.Options, client: w.client}, log: log, checkpoint: w.checkpoint, windows: t.windows}
			limited, cancel := context.WithTimeout(ctx, e.Timeout) // It gets no verdict, and so no second try.
			err = larger.checkExtends(limited, t.checkpoint, t.log)
			cancel()
			if evidence := e.evidence(err); evidence != nil && evidence.Rival != nil { // Any other fault is the reference's.
				evidence.Source = e.client.URL()
				return err
			}
		}
		compared[log] = err == nil
	}
	return nil
}

// checkExtends checks that the tree begins with the log of another verified checkpoint.
func (t *tree) checkExtends(ctx context.Context, rival []byte, log mtc.Subtree) error {
	if log.End == 0 || log.End > t.log.End {
		return nil
	}
	c, err := t.checkEntries(ctx, (t.log.End-1)/bundle.Width)
	if err != nil {
		return err
	}
	own, err := t.nodes(ctx, c).Subtree(0, log.End)
	if err != nil || own.Hash == log.Hash {
		return t.exam.accuse(err, c, t.windows...)
	}
	err = fmt.Errorf("the log has forked: a quorum cosigned one of size %d, and one of size %d that does not extend it", log.End, t.log.End)
	err = t.exam.accuse(&logclient.WrongError{Path: api.PathCheckpoint, Served: t.checkpoint, Err: err}, c, t.windows...)
	t.exam.evidence(err).Rival = rival
	return err
}
