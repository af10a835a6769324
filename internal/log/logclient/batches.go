package logclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/mtc"
)

// A Batch is all that it takes to check a batch's bundles from any source.
type Batch struct {
	Number  uint64
	Head    mtc.Subtree // from a verified window or slice
	Outline bundle.Outline

	open bool // so only a tile has a partial last bundle
}

// Batch fetches the outline of batch n, and checks it against head.
func (c *Client) Batch(ctx context.Context, n uint64, head mtc.Subtree) (*Batch, error) {
	if head.Size() == 0 {
		return &Batch{Number: n, Head: head}, nil
	}
	return fetch(ctx, c, api.OutlinePath(n), bundle.OutlineSize(head), func(data []byte) (*Batch, error) {
		outline, err := bundle.ParseOutline(head, data)
		return &Batch{Number: n, Head: head, Outline: outline}, err
	})
}

// A Visit receives bundle i, checked. Its data and contents are valid only
// during the call.
type Visit func(i int, data []byte, c *bundle.Contents) error

// A Reader holds the buffers for reading bundles. The zero value is ready to
// use, by one goroutine.
type Reader struct {
	workshop *Workshop // or nil
	frame    bytes.Buffer
	tools    tools
}

// tools open a bundle, and compress it again.
type tools struct {
	decoder bundle.Decoder
	builder bundle.Builder
}

// A run is one call of Bundles.
type run struct {
	*Reader
	ctx    context.Context
	source *Client
	batch  *Batch
	visit  Visit
}

// Bundles visits bundles first to end-1 of a batch, in order. It uses the bulk
// read, or entry tiles if the source has only those, as an export does, or answers
// for another run, as it does behind a cache that ignores the query.
func (r *Reader) Bundles(ctx context.Context, c *Client, b *Batch, first, end int, visit Visit) error {
	if first == end {
		return nil
	}
	run := run{r, ctx, c, b, visit}
	if full := len(b.Outline.Full); b.open && end > full {
		if err := r.Bundles(ctx, c, b, first, full, visit); err != nil {
			return err
		}
		return run.fromTiles(full, end)
	}
	resp, err := c.open(ctx, runPath(b.Number, first, end), "")
	if errors.Is(err, errNotFound) || errors.Is(err, ErrForbidden) {
		return run.fromTiles(first, end)
	}
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	if at := resp.Header.Get("Content-Location"); at != "" && !strings.HasSuffix(at, api.RunQuery(first, end)) {
		resp.Body.Close()
		return run.fromTiles(first, end)
	}
	return run.fromBulk(resp.Body, first, end)
}

func (r run) fromBulk(body io.Reader, first, end int) error {
	for i := first; i < end; i++ {
		if err := r.take(framed{r.batch}, body, runPath(r.batch.Number, i, i+1), i); err != nil {
			return err
		}
	}
	if extra, _ := io.CopyN(&r.frame, body, 1); extra > 0 {
		return r.wrong(runPath(r.batch.Number, end-1, end), errors.New("the answer goes on after the last bundle"))
	}
	return nil
}

func runPath(n uint64, first, end int) string {
	return api.BundlesPath(n) + api.RunQuery(first, end)
}

func (r run) fromTiles(first, end int) error {
	for i := first; i < end; i++ {
		count, _ := r.batch.Outline.Bundle(i)
		path := api.Tile{Level: api.EntryLevel, Index: r.batch.Head.Start/bundle.Width + uint64(i), Width: count}.Path()
		resp, err := r.source.open(r.ctx, path, "")
		if err != nil {
			return err
		}
		err = r.take(tiled{r.batch}, resp.Body, path, i)
		if resp.Body.Close(); err != nil {
			return err
		}
	}
	return nil
}

// take reads bundle i, checks it and visits it. path asks for that bundle alone.
func (r run) take(f form, body io.Reader, path string, i int) error {
	in := &intake{ctx: r.ctx, body: body, source: r.source, workshop: r.workshop}
	defer in.leave()
	served, err := f.read(in, &r.frame)
	large := r.workshop != nil && in.read > smallBundle
	if large {
		defer func() { r.frame = bytes.Buffer{} }()
	}
	if in.cut != nil {
		return fmt.Errorf("batch %d, bundle %d: %w", r.batch.Number, i, in.cut)
	} else if err != nil {
		return r.wrong(path, err)
	}
	open := func(t *tools) error {
		data, contents, err := f.open(t, i, served)
		if err != nil {
			return r.wrong(path, err)
		}
		return r.visit(i, data, contents)
	}
	if !large {
		if err := open(&r.tools); r.workshop == nil || !errors.Is(err, bundle.ErrTooLarge) {
			return err
		}
	}
	return r.workshop.use(open)
}

// wrong blames what was last read. Only a Reader with memory of its own keeps that.
func (r *Reader) wrong(path string, err error) error {
	if r.workshop != nil {
		return &WrongError{Path: path, Err: err}
	}
	return &WrongError{Path: path, Served: bytes.Clone(r.frame.Bytes()), Err: err}
}

// A form is a way in which sources serve bundles.
type form interface {
	read(from io.Reader, into *bytes.Buffer) (served []byte, err error)
	// open checks bundle i, and returns it as it should be stored.
	open(t *tools, i int, served []byte) ([]byte, *bundle.Contents, error)
}

type framed struct{ *Batch }

func (framed) read(from io.Reader, into *bytes.Buffer) ([]byte, error) {
	data, err := bundle.ReadFrame(from, into)
	if errors.Is(err, io.EOF) {
		err = errors.New("the answer ends before the bundle does")
	}
	return data, err
}

// open finds a smaller encoding for data that is oddly large. No hash covers the
// compression, so a source could otherwise fill a mirror's disk.
func (b framed) open(t *tools, i int, data []byte) ([]byte, *bundle.Contents, error) {
	c, err := t.decoder.Decode(data)
	if err != nil {
		return nil, nil, err
	} else if err := b.Outline.Check(i, c); err != nil {
		return nil, nil, err
	}
	if len(data) > len(c.Plain)/2 {
		if again := t.builder.Encode(c.Entries).Data; len(again) < len(data) {
			data = again
		}
	}
	return data, c, nil
}

type tiled struct{ *Batch }

func (tiled) read(from io.Reader, into *bytes.Buffer) ([]byte, error) {
	into.Reset()
	_, err := into.ReadFrom(io.LimitReader(from, bundle.MaxSize+1))
	if into.Len() > bundle.MaxSize {
		err = fmt.Errorf("longer than %d bytes", bundle.MaxSize)
	}
	return into.Bytes(), err
}

func (b tiled) open(t *tools, i int, plain []byte) ([]byte, *bundle.Contents, error) {
	c, err := t.decoder.Split(plain)
	if err == nil {
		err = b.Outline.Check(i, c)
	}
	if err != nil {
		return nil, nil, err
	}
	return t.builder.Encode(c.Entries).Data, c, nil
}

// ReadBatch visits every entry of batch n with its index in the log, checked
// against head. An entry is valid only during its visit.
func (c *Client) ReadBatch(ctx context.Context, n uint64, head mtc.Subtree, visit func(index uint64, entry []byte) error) error {
	b, err := c.Batch(ctx, n, head)
	if err != nil {
		return err
	}
	return new(Reader).Bundles(ctx, c, b, 0, bundle.Count(head), func(i int, _ []byte, contents *bundle.Contents) error {
		for j, entry := range contents.Entries {
			if err := visit(head.Start+uint64(i*bundle.Width+j), entry); err != nil {
				return err
			}
		}
		return nil
	})
}
