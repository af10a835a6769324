package audit

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/log/logclient"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// The documents here are made from the policy and the windows, for readers that never fetch the view.

// checkPolicy checks that the policy file, if the source serves one, is of this log.
func (e *exam) checkPolicy(ctx context.Context) error {
	const limit = 16 << 20 // over twice that of a file with every amendment that there can be
	_, err := e.client.Raw(ctx, api.PathPolicy, limit, func(file []byte) error {
		p, err := policy.Parse(file)
		if err == nil && p.Hash() != e.Policy.Hash() {
			return fmt.Errorf("it is the policy of another log, %v", p.Hash())
		}
		return err
	})
	if logclient.IsAbsent(err) {
		return nil
	}
	return err
}

// checkUpdates asks as a new relying party does, and as one that is a batch behind.
func (e *exam) checkUpdates(ctx context.Context) error {
	if err := e.checkUpdate(ctx, nil); err != nil || e.top.Number == 0 {
		return err
	}
	before, err := e.client.Window(ctx, e.top.Number-1)
	if err != nil {
		return err
	}
	return e.checkUpdate(ctx, window.View{before})
}

func (e *exam) checkUpdate(ctx context.Context, held window.View) error {
	update, err := e.client.Changes(ctx, held)
	switch {
	case errors.Is(err, logclient.ErrNoUpdates): // so readers fetch the view
		return nil
	case errors.Is(err, window.ErrBehind), err == nil && update[0].Number < e.top.Number:
		return stalef("its updates lack its newest window, %d", e.top.Number)
	case err != nil:
		return e.accuse(err, nil, held...)
	}
	if withheld := e.top.Signers() &^ update[0].Signers(); update[0].Number == e.top.Number && withheld != 0 {
		return stalef("its updates withhold signatures that its view has: those of operators %v", withheld)
	}
	for _, w := range update {
		if err := e.compare(w, e.top); err != nil {
			return err
		}
	}
	return e.checkUpdateCosigners(window.NewView(slices.Concat(update, held)...))
}

// checkLandmarks holds the list of landmarks to the windows that it claims to be of,
// since a batch may have come since the exam began.
func (e *exam) checkLandmarks(ctx context.Context) error {
	const lineSize = 42 // two numbers
	var last uint64
	served, err := e.client.Raw(ctx, api.PathLandmarks, (e.Policy.WindowLength+3)*lineSize, func(list []byte) error {
		if _, err := fmt.Sscanf(string(list), "%d", &last); err != nil || last == 0 {
			return errors.New("it does not start with a landmark's number")
		}
		return nil
	})
	if err != nil {
		return err
	}
	// The window before tells the log's size before the oldest live batch.
	answers := make(map[string][]byte)
	var before, w *window.Signed
	for n := last - min(last, 2); n < last; n++ {
		before = w
		if w, err = e.client.Window(ctx, n); err != nil {
			return err
		}
		answers[api.WindowPath(n)] = w.Marshal()
	}
	var size uint64
	if w.First() > 0 {
		size = before.Batches[0].End
	}
	if !bytes.Equal(served, w.Landmarks(e.Policy, size)) {
		wrong := fmt.Errorf("it is not the list of window %d", w.Number)
		return e.accuse(&logclient.WrongError{Path: api.PathLandmarks, Served: served, Err: wrong}, answers)
	}
	if e.top != nil && w.Number < e.top.Number {
		return stalef("its landmarks end at batch %d, and its windows at %d", w.Number, e.top.Number)
	}
	return nil
}
