package logclient

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/api"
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
	if most := api.TipDepth + len(p.Operators); len(tip.Windows) > most {
		return nil, fmt.Errorf("it lists %d windows, want at most %d", len(tip.Windows), most)
	}
	for i, w := range tip.Windows {
		if w.Signers&^p.Members() != 0 || i > 0 && w.Number >= tip.Windows[i-1].Number {
			return nil, fmt.Errorf("window %d is out of order or has unknown signers", w.Number)
		}
	}
	return tip, nil
}

// View returns the source's view, in which a quorum has signed every window.
func (c *Client) View(ctx context.Context) (window.View, error) {
	return fetch(ctx, c, api.PathView, window.MaxViewSize(c.policy), func(data []byte) (window.View, error) {
		return checkView(c.policy, data)
	})
}

func checkView(p *policy.Policy, data []byte) (window.View, error) {
	view, err := window.ParseView(p, data)
	if err != nil {
		return nil, err
	}
	for _, w := range view {
		if err := w.Verify(p); err != nil {
			return nil, err
		}
	}
	return view, nil
}

// Window returns window n, signed by a quorum.
func (c *Client) Window(ctx context.Context, n uint64) (*window.Signed, error) {
	return fetch(ctx, c, api.WindowPath(n), window.MaxSignedSize(c.policy), func(data []byte) (*window.Signed, error) {
		return checkWindow(c.policy, n, data)
	})
}

func checkWindow(p *policy.Policy, n uint64, data []byte) (*window.Signed, error) {
	w, err := window.ParseSigned(p, data)
	if err != nil {
		return nil, err
	}
	if w.Number != n {
		return nil, fmt.Errorf("it is window %d", w.Number)
	}
	return w, w.Verify(p)
}

// Checkpoint returns the size of the log that the source's checkpoint vouches
// for. It must have the root of any of the windows that has that size.
func (c *Client) Checkpoint(ctx context.Context, windows ...*window.Signed) (uint64, error) {
	const lineSize, witnesses = 4 << 10, 100
	return fetch(ctx, c, api.PathCheckpoint, (1+len(c.policy.Operators)+witnesses)*lineSize, func(note []byte) (uint64, error) {
		size, root, err := window.VerifyCheckpoint(c.policy, note)
		for _, w := range windows {
			if err == nil && w.Size == size && w.Root != root {
				err = fmt.Errorf("a quorum cosigned it, but it has another root than window %d", w.Number)
			}
		}
		return size, err
	})
}

// Raw returns the document at path, of at most limit bytes, if check passes it.
func (c *Client) Raw(ctx context.Context, path string, limit int, check func([]byte) error) ([]byte, error) {
	return fetch(ctx, c, path, limit, func(data []byte) ([]byte, error) { return data, check(data) })
}
