package bundle

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/klauspost/compress/gzip"

	"github.com/lantern-trust/lantern/mtc"
)

// Contents is a bundle, opened.
type Contents struct {
	Plain   []byte   // the tlog-tiles entry bundle
	Entries [][]byte // slices of Plain
	Leaves  []mtc.Hash
}

// A Decoder opens bundles. The zero value is ready to use, by one goroutine.
// What it returns is valid until its next use.
type Decoder struct {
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
	count, hash := o.Bundle(i)
	if len(c.Entries) != count {
		return nil, fmt.Errorf("bundle has %d entries, want %d", len(c.Entries), count)
	}
	if mtc.Root(c.Leaves) != hash {
		return nil, errors.New("entries do not match the signed batch head")
	}
	return c, nil
}

// Decode inflates, splits and hashes a bundle, and checks only its form. It
// stops inflating at 16 MiB, the size of 256 entries of the greatest length.
func (d *Decoder) Decode(data []byte) (*Contents, error) {
	if err := d.inflate(data); err != nil {
		return nil, fmt.Errorf("inflating bundle: %w", err)
	}
	c := &d.contents
	c.Plain, c.Entries, c.Leaves = d.plain.Bytes(), c.Entries[:0], c.Leaves[:0]
	for rest := c.Plain; len(rest) > 0; {
		if len(c.Entries) == Width {
			return nil, fmt.Errorf("bundle has more than %d entries", Width)
		}
		if len(rest) < 2 || len(rest)-2 < int(binary.BigEndian.Uint16(rest)) {
			return nil, fmt.Errorf("entry %d of the bundle is cut short", len(c.Entries))
		}
		end := 2 + int(binary.BigEndian.Uint16(rest))
		c.Entries = append(c.Entries, rest[2:end:end])
		c.Leaves = append(c.Leaves, mtc.LeafHash(rest[2:end]))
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
	if _, err := d.plain.ReadFrom(io.LimitReader(&d.gzip, maxPlain+1)); err != nil {
		return err
	}
	if d.plain.Len() > maxPlain {
		return fmt.Errorf("more than %d bytes", maxPlain)
	}
	if d.in.Len() > 0 {
		return errors.New("bytes after the gzip member")
	}
	return nil
}
