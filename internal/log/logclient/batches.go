package logclient

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/mtc"
)

// A Batch is all that it takes to check a batch's bundles from any source.
type Batch struct {
	Number  uint64
	Head    mtc.Subtree // from a verified window
	Outline bundle.Outline
}

// Batch fetches the outline of batch n, and checks it against head.
func (c *Client) Batch(ctx context.Context, n uint64, head mtc.Subtree) (*Batch, error) {
	if head.Size() == 0 {
		return &Batch{Number: n, Head: head}, nil
	}
	return fetch(ctx, c, api.OutlinePath(n), bundle.OutlineSize(head), func(data []byte) (*Batch, error) {
		outline, err := bundle.ParseOutline(head, data)
		return &Batch{n, head, outline}, err
	})
}

// A Visit receives bundle i, checked. Its data and contents are valid only
// during the call.
type Visit func(i int, data []byte, c *bundle.Contents) error

// A Reader holds the buffers for reading bundles. The zero value is ready to
// use, by one goroutine.
type Reader struct {
	frame   bytes.Buffer
	decoder bundle.Decoder
	builder bundle.Builder
}

// Bundles visits bundles first to end-1 of a batch, in order. It uses the bulk
// read, or entry tiles if the source has only those, as an export does.
func (r *Reader) Bundles(ctx context.Context, c *Client, b *Batch, first, end int, visit Visit) error {
	if first == end {
		return nil
	}
	resp, err := c.open(ctx, runPath(b.Number, first, end), "")
	if errors.Is(err, errNotFound) {
		return r.fromTiles(ctx, c, b, first, end, visit)
	}
	if err != nil {
		return err
	}
	defer resp.Body.Close()
	body := &cutDetector{Reader: resp.Body}
	for i := first; i < end; i++ {
		data, contents, err := r.next(body, b, i)
		if body.err != nil {
			return fmt.Errorf("batch %d, bundle %d: %w", b.Number, i, body.err)
		}
		if err != nil {
			return r.wrong(b, i, err)
		}
		if err := visit(i, r.lean(data, contents), contents); err != nil {
			return err
		}
	}
	if extra, _ := io.CopyN(&r.frame, body, 1); extra > 0 {
		return r.wrong(b, end-1, errors.New("the answer goes on after the last bundle"))
	}
	return nil
}

// wrong blames the frame of bundle i, as if it alone had been asked for.
func (r *Reader) wrong(b *Batch, i int, err error) error {
	return &WrongError{Path: runPath(b.Number, i, i+1), Served: bytes.Clone(r.frame.Bytes()), Err: err}
}

func runPath(n uint64, first, end int) string {
	return fmt.Sprintf("%s?from=%d&count=%d", api.BundlesPath(n), first, end-first)
}

func (r *Reader) next(body io.Reader, b *Batch, i int) ([]byte, *bundle.Contents, error) {
	data, err := bundle.ReadFrame(body, &r.frame)
	if errors.Is(err, io.EOF) {
		return nil, nil, errors.New("the answer ends before the bundle does")
	}
	if err != nil {
		return nil, nil, err
	}
	contents, err := r.decoder.Open(b.Outline, i, data)
	return data, contents, err
}

// lean returns data, or a smaller encoding if data is oddly large. No hash
// covers the compression, so a source could otherwise fill a mirror's disk.
func (r *Reader) lean(data []byte, c *bundle.Contents) []byte {
	if len(data) > len(c.Plain)/2 {
		if again := r.builder.Encode(c.Entries).Data; len(again) < len(data) {
			return again
		}
	}
	return data
}

// A cutDetector tells a connection that broke, which is nobody's lie, from an
// answer that was sent whole and is too short.
type cutDetector struct {
	io.Reader
	err error
}

func (d *cutDetector) Read(b []byte) (int, error) {
	n, err := d.Reader.Read(b)
	if err != nil && !errors.Is(err, io.EOF) {
		d.err = err
	}
	return n, err
}

func (r *Reader) fromTiles(ctx context.Context, c *Client, b *Batch, first, end int, visit Visit) error {
	for i := first; i < end; i++ {
		count, _ := b.Outline.Bundle(i)
		tile := api.Tile{Level: api.EntryLevel, Index: b.Head.Start/bundle.Width + uint64(i), Width: count}
		contents, err := fetch(ctx, c, tile.Path(), bundle.MaxSize, func(plain []byte) (*bundle.Contents, error) {
			contents, err := r.decoder.Split(plain)
			if err != nil {
				return nil, err
			}
			return contents, b.Outline.Check(i, contents)
		})
		if err != nil {
			return err
		}
		if err := visit(i, r.builder.Encode(contents.Entries).Data, contents); err != nil {
			return err
		}
	}
	return nil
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
