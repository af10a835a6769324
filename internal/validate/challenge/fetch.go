package challenge

import (
	"bufio"
	"io"
	"net/http"
	"sync"

	"github.com/lantern-trust/lantern/request"
)

const (
	// maxBodySize is the size from which a body is too long.
	maxBodySize = 128
	// maxResponseSize bounds all that is read from a connection, headers included.
	maxResponseSize = 32 << 10
)

// readers holds *bufio.Reader.
var readers = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, 1024) }}

// A response is the part of an HTTP response that validation looks at.
type response struct {
	status int
	header http.Header
	body   []byte // of a 200 only, and at most maxBodySize
}

// get makes one HTTP/1.1 request. It does without http.Transport, whose pool,
// goroutines and buffers serve connections that are used again.
func get(conn io.ReadWriter, host, uri string) (response, error) {
	message := "GET " + uri + " HTTP/1.1\r\nHost: " + host +
		"\r\nUser-Agent: Lantern validator\r\nAccept: */*\r\nConnection: close\r\n\r\n"
	if _, err := io.WriteString(conn, message); err != nil {
		return response{}, err
	}
	in := &input{limited: io.LimitedReader{R: conn, N: maxResponseSize}}
	r := readers.Get().(*bufio.Reader)
	r.Reset(in)
	defer func() {
		r.Reset(nil)
		readers.Put(r)
	}()
	resp, err := readResponse(r)
	switch {
	case in.limited.N == 0:
		return response{}, final(request.Unauthorized, "the response's headers are larger than %d KiB", maxResponseSize>>10)
	case err != nil && in.err != nil:
		return response{}, in.err
	}
	return resp, err
}

// An input remembers why its connection ended. net/http calls a line that was cut
// short malformed, which would make a broken connection a final no.
type input struct {
	limited io.LimitedReader
	err     error
}

func (in *input) Read(b []byte) (n int, _ error) {
	n, in.err = in.limited.Read(b)
	return n, in.err
}

func readResponse(r *bufio.Reader) (response, error) {
	for {
		resp, err := http.ReadResponse(r, nil) //nolint:bodyclose // closing would read the rest, and the connection is closed
		if err != nil {
			return response{}, err
		}
		if resp.StatusCode/100 == 1 && resp.StatusCode != http.StatusSwitchingProtocols {
			continue // interim, such as 103 Early Hints
		}
		found := response{status: resp.StatusCode, header: resp.Header}
		if resp.StatusCode == http.StatusOK {
			found.body, err = io.ReadAll(io.LimitReader(resp.Body, maxBodySize))
		}
		return found, err
	}
}
