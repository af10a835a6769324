package challenge

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
	"errors"
	"io"
	"slices"

	"github.com/andybalholm/brotli"
	"github.com/klauspost/compress/zstd"

	"github.com/lantern-trust/lantern/request"
)

const (
	maxCodings    = 2       // a server's, and then a proxy's
	maxZstdWindow = 8 << 20 // RFC 9659
)

// decode undoes compression, which some servers apply unasked, and returns at most
// maxBodySize bytes. It has the whole body, so that no decoder holds its memory
// while a site is slow.
func (c *Client) decode(body []byte, codings []string) ([]byte, *Failure) {
	if len(codings) > maxCodings {
		return nil, final(request.IncorrectResponse, "the body is compressed more than %d times", maxCodings)
	}
	c.decoding.Lock()
	defer c.decoding.Unlock()
	for _, coding := range slices.Backward(codings) {
		r, err := decoderFor(coding)(body)
		if err == nil {
			body, err = io.ReadAll(io.LimitReader(r, maxEncodedSize))
		}
		if errors.Is(err, zstd.ErrDecoderSizeExceeded) {
			return nil, final(request.IncorrectResponse, "the body is %d bytes or more, and must be the key authorization alone", maxBodySize)
		} else if err != nil {
			return nil, final(request.IncorrectResponse, "the body is said to be in %s, and is not, or is too long", coding)
		}
	}
	return body[:min(len(body), maxBodySize)], nil
}

// decoderFor returns nil for a coding that browsers do not know, and ignore.
func decoderFor(coding string) func([]byte) (io.Reader, error) {
	switch coding {
	case "gzip", "x-gzip":
		return gunzip
	case "deflate":
		return func(b []byte) (io.Reader, error) {
			if r, err := zlib.NewReader(bytes.NewReader(b)); err == nil {
				return r, nil
			}
			return flate.NewReader(bytes.NewReader(b)), nil // as IIS sends it
		}
	case "br":
		return func(b []byte) (io.Reader, error) { return brotli.NewReader(bytes.NewReader(narrowBrotli(b))), nil }
	case "zstd":
		return unzstd
	}
	return nil
}

// gunzip ignores what follows the first member, as browsers do.
func gunzip(b []byte) (io.Reader, error) {
	r, err := gzip.NewReader(bytes.NewReader(b))
	if err == nil {
		r.Multistream(false)
	}
	return r, err
}

// narrowBrotli lowers a stream's window to at most 256 KiB. A decoder fills its whole
// window, of up to 16 MiB, before it returns a byte. The window has no effect on an
// output that is shorter than it (RFC 7932 sections 4 and 9.1).
func narrowBrotli(b []byte) []byte {
	const long, size, narrowest = 0b0001, 0b1110, 0b0010
	if len(b) == 0 || b[0]&long == 0 || b[0]&size == 0 {
		return b
	}
	return append([]byte{b[0]&^size | narrowest}, b[1:]...)
}

// unzstd decodes into a buffer of its own, where a stream would allocate the window.
func unzstd(b []byte) (io.Reader, error) {
	d, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindow), zstd.WithDecodeAllCapLimit(true))
	if err != nil {
		return nil, err
	}
	defer d.Close()
	plain, err := d.DecodeAll(b, make([]byte, 0, maxEncodedSize))
	return bytes.NewReader(plain), err
}
