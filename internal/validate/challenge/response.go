package challenge

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"sync"

	"github.com/lantern-trust/lantern/request"
)

const (
	// maxBodySize is the size from which a body, once decoded, is too long.
	maxBodySize = 128
	// maxEncodedSize leaves room for a compressor's headers, such as a file name.
	maxEncodedSize = 1024
	// maxResponseSize bounds a response's headers, and again its body as it is sent.
	maxResponseSize = 32 << 10
	// maxCookies are taken from one response. A jar spends hundreds of bytes on the shortest.
	maxCookies = 20
)

// inputs holds *input.
var inputs = sync.Pool{New: func() any { return &input{buffered: bufio.NewReaderSize(nil, 1024)} }}

// A response is the part of an HTTP response that validation looks at.
//
// net/http is not used to read it. It refuses a response for one odd header, as a
// proxy must and no browser does, and such a site could never be certified.
type response struct {
	status     int
	location   string
	retryAfter string
	cookies    []string
	body       []byte // of a 200 only: at most maxBodySize, or maxEncodedSize if it has codings

	length  int64 // or -1
	chunked bool
	codings []string // in the order in which they were applied
}

// get makes one HTTP/1.1 request, on a connection that is not used again: on a
// shared host, bytes that one tenant sent late would pass for the next name's answer.
func get(conn io.ReadWriter, host, uri, cookies string) (*response, error) {
	in := inputs.Get().(*input)
	defer func() {
		in.limited.R = nil
		inputs.Put(in)
	}()
	in.request = in.request[:0]
	for _, text := range []string{"GET ", uri, " HTTP/1.1\r\nHost: ", host, "\r\n"} {
		in.request = append(in.request, text...)
	}
	if cookies != "" {
		in.request = fmt.Appendf(in.request, "Cookie: %s\r\n", cookies)
	}
	in.request = append(in.request, "User-Agent: Lantern validator\r\nAccept: */*\r\nConnection: close\r\n\r\n"...)
	if _, err := conn.Write(in.request); err != nil {
		return nil, err
	}
	in.limited, in.err = io.LimitedReader{R: conn, N: maxResponseSize}, nil
	in.buffered.Reset(in)
	part := "headers are"
	resp, err := readHeads(in.buffered)
	if err == nil && resp.status == http.StatusOK {
		part, in.limited.N = "chunks are", maxResponseSize
		err = resp.readBody(in.buffered)
	}
	switch {
	case err != nil && in.limited.N == 0:
		return nil, final(request.Unauthorized, "the response's %s larger than %d KiB", part, maxResponseSize>>10)
	case err != nil && in.err != nil && !errors.As(err, new(*Failure)):
		return nil, in.err
	}
	return resp, err
}

// An input remembers why its connection ended, so that a response that was cut
// short is not called malformed, which would be a final no.
type input struct {
	limited io.LimitedReader
	err     error

	buffered *bufio.Reader // of this input
	request  []byte        // scratch
}

func (in *input) Read(b []byte) (n int, _ error) {
	n, in.err = in.limited.Read(b)
	return n, in.err
}

func readHeads(r *bufio.Reader) (*response, error) {
	for {
		resp := &response{length: -1}
		if err := resp.readHead(r); err != nil {
			return nil, err
		}
		if resp.status/100 != 1 || resp.status == http.StatusSwitchingProtocols {
			return resp, nil
		}
		// It was an interim response, such as 103 Early Hints.
	}
}

func (resp *response) readHead(r *bufio.Reader) error {
	header := make([]byte, 0, 256) // It goes on in any lines that begin with white space.
	for {
		line, err := readLine(r)
		switch rest := bytes.TrimLeft(line, " \t"); {
		case err != nil:
			return err
		case resp.status != 0 && len(line) == 0:
			return resp.readHeader(header)
		case resp.status != 0 && len(rest) < len(line):
			header = append(append(header, ' '), rest...)
		case resp.status != 0:
			err = resp.readHeader(header)
			header = append(header[:0], line...)
		case len(line) > 0:
			resp.status, err = parseStatus(line)
		}
		if err != nil {
			return err
		}
	}
}

// readLine returns a line without its LF or CRLF. It is good until the next read.
func readLine(r *bufio.Reader) ([]byte, error) {
	line, err := r.ReadSlice('\n')
	if errors.Is(err, bufio.ErrBufferFull) {
		var rest []byte
		line = bytes.Clone(line)
		rest, err = r.ReadBytes('\n')
		line = append(line, rest...)
	}
	return bytes.TrimRight(line, "\r\n"), err
}

func parseStatus(line []byte) (int, error) {
	version, rest, _ := bytes.Cut(line, []byte(" "))
	code, _, _ := bytes.Cut(bytes.TrimSpace(rest), []byte(" "))
	status, _ := strconv.Atoi(string(code))
	if len(version) < 5 || !bytes.EqualFold(version[:5], []byte("HTTP/")) || len(code) != 3 || status < 100 {
		return 0, fmt.Errorf("it begins %.40q", line)
	}
	return status, nil
}

// readHeader passes over what it has no use for, however malformed. Like a browser,
// it refuses two headers that disagree on where the answer is.
func (resp *response) readHeader(line []byte) error {
	name, value, _ := bytes.Cut(line, []byte(":"))
	name, value = bytes.TrimRight(name, " \t"), bytes.Trim(value, " \t")
	is := func(known string) bool { return len(name) == len(known) && strings.EqualFold(string(name), known) }
	switch {
	case is("Content-Length"):
		for text := range strings.SplitSeq(string(value), ",") {
			length, err := strconv.ParseUint(strings.TrimSpace(text), 10, 63)
			if err != nil {
				continue
			}
			if resp.length >= 0 && resp.length != int64(length) {
				return errors.New("its Content-Length is not one number")
			}
			resp.length = int64(length)
		}
	case is("Location"):
		if resp.location != "" && resp.location != string(value) {
			return errors.New("it has two Locations")
		}
		resp.location = string(value)
	case is("Transfer-Encoding"), is("Content-Encoding"):
		for coding := range strings.SplitSeq(strings.ToLower(string(value)), ",") {
			coding = strings.TrimSpace(coding)
			if decoderFor(coding) != nil {
				resp.codings = append(resp.codings, coding)
			}
			resp.chunked = resp.chunked || coding == "chunked" && is("Transfer-Encoding")
		}
	case is("Retry-After"):
		resp.retryAfter = string(value)
	case is("Set-Cookie") && len(resp.cookies) < maxCookies:
		resp.cookies = append(resp.cookies, string(value))
	}
	return nil
}

func (resp *response) readBody(r *bufio.Reader) error {
	var body io.Reader = r
	size := int64(maxBodySize)
	if len(resp.codings) > 0 {
		size = maxEncodedSize
	}
	sized := !resp.chunked && resp.length >= 0
	if sized {
		size = min(size, resp.length)
	} else if resp.chunked {
		body = &chunks{r: r}
	}
	buffer, n := make([]byte, size), 0
	var err error
	for n < len(buffer) && err == nil { // io.ReadFull would not tell the body's end from a chunk that was cut short
		var more int
		more, err = body.Read(buffer[n:])
		n += more
	}
	switch {
	case err != nil && !errors.Is(err, io.EOF):
		return err
	case sized && n < len(buffer):
		return io.ErrUnexpectedEOF
	}
	resp.body = buffer[:n]
	return nil
}
