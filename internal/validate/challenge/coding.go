package challenge

import (
	"bytes"
	"compress/flate"
	"compress/gzip"
	"compress/zlib"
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
func decode(body []byte, codings []string) ([]byte, error) {
	if len(codings) > maxCodings {
		return nil, final(request.IncorrectResponse, "the body is compressed more than %d times", maxCodings)
	}
	for _, coding := range slices.Backward(codings) {
		r, err := decoderFor(coding)(body)
		if err == nil {
			body, err = io.ReadAll(io.LimitReader(r, maxEncodedSize))
		}
		if err != nil {
			return nil, final(request.IncorrectResponse, "the body is said to be in %s, and is not, or is too long", coding)
		}
	}
	return body[:min(len(body), maxBodySize)], nil
}

// decoderFor returns nil for a coding that browsers do not know, and ignore.
func decoderFor(coding string) func([]byte) (io.Reader, error) {
	switch coding {
	case "gzip", "x-gzip":
		return func(b []byte) (io.Reader, error) { return gzip.NewReader(bytes.NewReader(b)) }
	case "deflate":
		return func(b []byte) (io.Reader, error) {
			if r, err := zlib.NewReader(bytes.NewReader(b)); err == nil {
				return r, nil
			}
			return flate.NewReader(bytes.NewReader(b)), nil // as IIS sends it
		}
	case "br":
		return func(b []byte) (io.Reader, error) { return brotli.NewReader(bytes.NewReader(b)), nil }
	case "zstd":
		return func(b []byte) (io.Reader, error) {
			return zstd.NewReader(bytes.NewReader(b), zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(maxZstdWindow))
		}
	}
	return nil
}
