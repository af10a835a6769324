package logclient

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// Update is View for a relying party that holds a verified view, which may be
// empty. It fetches only what that lacks. The result starts with the source's
// newest window, may be bare, and may leave out older windows that add nothing.
// Unless it is behind the view held, it carries every revocation list that it names.
// If the source has neither the newest window held nor anything new, the error
// is window.ErrBehind.
func (c *Client) Update(ctx context.Context, held window.View) (window.View, error) {
	view, err := c.News(ctx, held)
	if err != nil {
		return nil, err
	}
	return c.withLists(ctx, view, held)
}

// News is Update with only the lists that the source sends along.
func (c *Client) News(ctx context.Context, held window.View) (window.View, error) {
	if c.static.Load() {
		return c.viewIfChanged(ctx)
	}
	view, err := c.Changes(ctx, held)
	switch {
	case errors.Is(err, window.ErrBehind):
		return nil, window.ErrBehind
	case errors.Is(err, ErrNoUpdates):
		view, err = c.viewIfChanged(ctx)
		c.static.Store(err == nil) // or else it has no window yet
		return view, err
	case errors.As(err, new(*WrongError)):
		// An update from the other side of a fork fails too. The whole view proves it.
		return c.Windows(ctx)
	}
	return view, err
}

// ErrNoUpdates means that a source serves no updates: it is an export, or has no window, or a cache
// in front of it ignores the query.
var ErrNoUpdates = errors.New("the source serves no updates")

// Changes returns the source's own update for held, and falls back on nothing.
func (c *Client) Changes(ctx context.Context, held window.View) (window.View, error) {
	path, etag := api.PathUpdate, ""
	if len(held) > 0 {
		path, etag = fmt.Sprintf("%s?have=%v", path, held.Summary()), api.ETag(held.Tag())
	}
	data, header, err := c.conditional(ctx, path, etag)
	switch at := header.Get("Content-Location"); {
	case errors.Is(err, errNotFound), errors.Is(err, ErrForbidden):
		return nil, ErrNoUpdates
	case err != nil:
		return nil, err
	case data == nil:
		return held, nil
	case at != "" && !strings.HasSuffix(at, "?have="+held.Summary().String()):
		return nil, ErrNoUpdates
	}
	c.known.set(held.Chain(c.policy))
	return following(ctx, c, path, data, func(p *policy.Policy, chain *window.Chain, data []byte) (window.View, error) {
		view, err := held.ParseUpdate(p, data)
		if err != nil {
			return nil, err
		}
		return verified(p, chain, view.Bare(), (*window.Signed).VerifyBare)
	})
}

// A taggedView is the last view that a static source served.
type taggedView struct {
	view window.View
	etag string
}

func (c *Client) viewIfChanged(ctx context.Context) (window.View, error) {
	last := c.last.Load()
	if last == nil {
		last = new(taggedView)
	}
	data, header, err := c.conditional(ctx, api.PathView, last.etag)
	switch {
	case err != nil:
		return nil, err
	case data == nil:
		return last.view, nil
	}
	view, err := c.checkView(data)
	if err != nil {
		return nil, &WrongError{Path: api.PathView, Served: data, Err: err}
	}
	c.last.Store(&taggedView{view, header.Get("ETag")})
	return view, nil
}

// conditional fetches a view or an update, and its header. It returns nil if that is
// still what etag stands for.
func (c *Client) conditional(ctx context.Context, path, etag string) (data []byte, _ http.Header, err error) {
	resp, err := c.open(ctx, path, etag)
	if err != nil {
		return nil, nil, err
	}
	defer resp.Body.Close()
	if resp.StatusCode == http.StatusNotModified {
		return nil, resp.Header, nil
	}
	data, err = read(resp.Body, path, window.MaxViewSize(c.policy), unchecked)
	return data, resp.Header, err
}
