package logclient

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// Tip returns the source's tip and its tag. Given the tag of an earlier call,
// it waits up to wait for a change, and returns a nil tip if none came.
// A source need not wait, so the caller must pace its calls.
func (c *Client) Tip(ctx context.Context, etag string, wait time.Duration) (*api.Tip, string, error) {
	path := api.PathTip
	if wait >= time.Second {
		path = fmt.Sprintf("%s?wait=%d", path, wait/time.Second)
	}
	resp, err := c.open(ctx, path, etag)
	if err != nil {
		return nil, "", err
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusNotModified {
		return nil, etag, nil
	}
	tip, err := read(resp.Body, api.PathTip, api.MaxTipSize, func(data []byte) (*api.Tip, error) {
		return parseTip(c.policy, data)
	})
	if err != nil {
		return nil, "", err
	}
	return tip, resp.Header.Get("ETag"), nil
}

func parseTip(p *policy.Policy, data []byte) (*api.Tip, error) {
	tip := new(api.Tip)
	if err := json.Unmarshal(data, tip); err != nil {
		return nil, err
	}
	if tip.Policy != p.Hash() {
		return nil, fmt.Errorf("the source has policy %s, not %s", tip.Policy, p.Hash())
	}
	if most := api.TipDepth + policy.MaxOperator; len(tip.Windows) > most {
		return nil, fmt.Errorf("it lists %d windows, want at most %d", len(tip.Windows), most)
	}
	for i, w := range tip.Windows {
		if w.Signers.Len() > p.Seats() || i > 0 && w.Number >= tip.Windows[i-1].Number {
			return nil, fmt.Errorf("window %d is out of order or has too many signers", w.Number)
		}
	}
	return tip, nil
}

// View returns the source's view, in which a quorum has signed every window,
// with its revocation lists.
func (c *Client) View(ctx context.Context) (window.View, error) {
	view, err := c.Windows(ctx)
	if err != nil {
		return nil, err
	}
	return c.withLists(ctx, view, nil)
}

// Windows is View with only the lists that the source sends along.
func (c *Client) Windows(ctx context.Context) (window.View, error) {
	return fetch(ctx, c, api.PathView, window.MaxViewSize(c.policy), c.checkView)
}

// OrNewest calls read, which is c.View or c.Windows. A view comes with the live revocation
// lists, so if it takes half of ctx's time, the newest windows must do.
func (c *Client) OrNewest(ctx context.Context, read func(context.Context) (window.View, error)) (window.View, error) {
	deadline, limited := ctx.Deadline()
	if !limited {
		return read(ctx)
	}
	half, cancel := context.WithTimeout(ctx, time.Until(deadline)/2)
	defer cancel()
	view, slow := read(half)
	if slow == nil || half.Err() == nil {
		return view, slow
	}
	return c.NewestWindows(ctx, slow)
}

// NewestWindows stands in for a view that did not come. If the source lists none, it returns slow, the view's error.
func (c *Client) NewestWindows(ctx context.Context, slow error) (view window.View, _ error) {
	tip, _, err := c.Tip(ctx, "", 0)
	if err != nil || len(tip.Windows) == 0 {
		return nil, slow
	}
	const newest = 3
	for _, listed := range tip.Windows[:min(len(tip.Windows), newest)] {
		w, err := c.Window(ctx, listed.Number)
		if err != nil {
			return nil, err
		}
		view = append(view, w)
	}
	return view, nil
}

// checkView needs to fetch nothing, since a view has its amendments in it.
func (c *Client) checkView(data []byte) (window.View, error) {
	view, err := window.ParseView(c.policy, data)
	if err != nil {
		return nil, err
	}
	chain := c.known.add(view.Chain(c.policy))
	return verified(chain.Newest(c.policy), chain, view, (*window.Signed).Verify)
}

// Window returns window n, signed by a quorum.
func (c *Client) Window(ctx context.Context, n uint64) (*window.Signed, error) {
	data, err := fetch(ctx, c, api.WindowPath(n), window.MaxSignedSize(c.policy), unchecked)
	if err != nil {
		return nil, err
	}
	return following(ctx, c, api.WindowPath(n), data, func(p *policy.Policy, chain *window.Chain, data []byte) (*window.Signed, error) {
		return checkWindow(p, chain, n, data)
	})
}

func checkWindow(p *policy.Policy, chain *window.Chain, n uint64, data []byte) (*window.Signed, error) {
	w, err := window.ParseSigned(p, data)
	if err != nil {
		return nil, err
	}
	if w.Number != n {
		return nil, fmt.Errorf("it is window %d", w.Number)
	}
	view, err := verified(p, chain, window.View{w}, (*window.Signed).Verify)
	if err != nil {
		return nil, err
	}
	return view[0], nil
}

// UncheckedCheckpoint is for a caller that has yet to fetch the windows for CheckCheckpoint.
func (c *Client) UncheckedCheckpoint(ctx context.Context) ([]byte, error) {
	const lineSize, witnesses = 4 << 10, 100
	return fetch(ctx, c, api.PathCheckpoint, (1+c.policy.Seats()+witnesses)*lineSize, unchecked)
}

// CheckCheckpoint returns the log that a checkpoint vouches for. It must have the root of any of the windows that has that size.
func (c *Client) CheckCheckpoint(note []byte, windows ...*window.Signed) (mtc.Subtree, error) {
	for _, w := range windows {
		c.known.add(w.Chain(c.policy))
	}
	log, err := checkCheckpoint(c.Chain().Newest(c.policy), note, windows)
	if err != nil {
		return log, &WrongError{Path: api.PathCheckpoint, Served: note, Err: err}
	}
	return log, nil
}

// checkCheckpoint tries each policy in turn, since a checkpoint names none. One that
// a window shows to have been replaced can vouch only for a smaller log.
func checkCheckpoint(newest *policy.Policy, note []byte, windows []*window.Signed) (none mtc.Subtree, firstErr error) {
	for p := range newest.History() {
		size, root, err := window.VerifyCheckpoint(p, note)
		for _, w := range windows {
			switch {
			case err != nil:
			case w.Size == size && w.Root != root:
				return none, fmt.Errorf("a quorum cosigned it, but it has another root than window %d", w.Number)
			case w.Size <= size && w.Under(newest).Revision() > p.Revision():
				err = fmt.Errorf("its signers are not those in force since window %d", w.Number)
			}
		}
		if err == nil {
			return mtc.Subtree{End: size, Hash: root}, nil
		}
		firstErr = cmp.Or(firstErr, err)
	}
	return none, firstErr
}

// Raw returns the document at path, of at most limit bytes, if check passes it.
func (c *Client) Raw(ctx context.Context, path string, limit int, check func([]byte) error) ([]byte, error) {
	return fetch(ctx, c, path, limit, func(data []byte) ([]byte, error) { return data, check(data) })
}

// JSON decodes the document at path, of at most limit bytes. Nothing vouches for it.
func (c *Client) JSON(ctx context.Context, path string, limit int, into any) error {
	_, err := c.Raw(ctx, path, limit, func(data []byte) error { return json.Unmarshal(data, into) })
	return err
}
