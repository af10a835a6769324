package bundle

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"

	"github.com/lantern-trust/lantern/mtc"
)

// ErrTooLarge is the error for a bundle that inflates past a Decoder's limit.
var ErrTooLarge = errors.New("too large")

// Contents is a bundle, opened.
type Contents struct {
	Plain   []byte   // the tlog-tiles entry bundle
	Entries [][]byte // slices of Plain
	Leaves  []mtc.Hash
}

// A Decoder opens bundles. The zero value is ready to use, by one goroutine.
// What it returns is valid until its next use.
type Decoder struct {
	// Limit, if it is set, is the most that a bundle may inflate to.
	Limit int

	in       bytes.Reader
	gzip     gzip.Reader
	plain    bytes.Buffer
	contents Contents
}

// Open decodes data and checks that it is bundle i of the outlined batch.
func (d *Decoder) Open(o Outline, i int, data []byte) (*Contents, error) {
	c, err := d.Decode(data)
	if err != nil {
		return nil, err
	}
	if err := o.Check(i, c); err != nil {
		return nil, err
	}
	return c, nil
}

// Decode inflates, splits and hashes a bundle, and checks only its form.
func (d *Decoder) Decode(data []byte) (*Contents, error) {
	plain, err := d.Inflate(data)
	if err != nil {
		return nil, err
	}
	return d.Split(plain)
}

// Inflate returns the tlog-tiles entry bundle in data. It stops at 16 MiB, the
// size of 256 entries of the greatest length.
func (d *Decoder) Inflate(data []byte) ([]byte, error) {
	if err := d.inflate(data); err != nil {
		return nil, fmt.Errorf("inflating bundle: %w", err)
	}
	return d.plain.Bytes(), nil
}

// Split splits and hashes a tlog-tiles entry bundle.
func (d *Decoder) Split(plain []byte) (*Contents, error) {
	c, err := d.split(plain)
	if err != nil {
		return nil, err
	}
	for _, entry := range c.Entries {
		c.Leaves = append(c.Leaves, mtc.LeafHash(entry))
	}
	return c, nil
}

// Entries inflates and splits a bundle that has been checked before, and hashes nothing.
func (d *Decoder) Entries(data []byte) ([][]byte, error) {
	plain, err := d.Inflate(data)
	if err != nil {
		return nil, err
	}
	c, err := d.split(plain)
	if err != nil {
		return nil, err
	}
	return c.Entries, nil
}

func (d *Decoder) split(plain []byte) (*Contents, error) {
	c := &d.contents
	c.Plain, c.Entries, c.Leaves = plain, c.Entries[:0], c.Leaves[:0]
	for rest := c.Plain; len(rest) > 0; {
		if len(c.Entries) == Width {
			return nil, fmt.Errorf("bundle has more than %d entries", Width)
		}
		if len(rest) < 2 || len(rest)-2 < int(binary.BigEndian.Uint16(rest)) {
			return nil, fmt.Errorf("entry %d of the bundle is cut short", len(c.Entries))
		}
		end := 2 + int(binary.BigEndian.Uint16(rest))
		c.Entries = append(c.Entries, rest[2:end:end])
		rest = rest[end:]
	}
	return c, nil
}

// inflate refuses optional header fields and trailing bytes. No hash covers
// them, so a mirror would otherwise pass on whatever a source put there.
func (d *Decoder) inflate(data []byte) error {
	const bareHeader = "\x1f\x8b\x08\x00"
	if !bytes.HasPrefix(data, []byte(bareHeader)) {
		return errors.New("not a gzip member without optional fields")
	}
	d.in.Reset(data)
	if err := d.gzip.Reset(&d.in); err != nil {
		return err
	}
	d.gzip.Multistream(false)
	d.plain.Reset()
	limit := cmp.Or(d.Limit, maxPlain)
	if _, err := d.plain.ReadFrom(io.LimitReader(&d.gzip, int64(limit)+1)); err != nil {
		return err
	}
	if d.plain.Len() > limit {
		return fmt.Errorf("%w: more than %d bytes", ErrTooLarge, limit)
	}
	if d.in.Len() > 0 {
		return errors.New("bytes after the gzip member")
	}
	return nil
}
