package load

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"net/http"
	"net/textproto"
	"slices"
	"strconv"
	"strings"
)

// writeCall is r.Write. It writes the same bytes for an owner's usual call, with less work.
func writeCall(out *bufio.Writer, r *http.Request) error {
	agent := r.Header["User-Agent"]
	if len(agent) != 1 || r.Method == http.MethodPost != (r.ContentLength > 0) || r.URL.RawQuery != "" {
		return r.Write(out)
	}
	line := func(parts ...string) {
		for _, part := range append(parts, "\r\n") {
			_, _ = out.WriteString(part) // The flush fails too.
		}
	}
	line(r.Method, " ", r.URL.RequestURI(), " HTTP/1.1\r\nHost: ", cmp.Or(r.Host, r.URL.Host), "\r\nUser-Agent: ", agent[0])
	if r.Close {
		line("Connection: close")
	}
	if r.ContentLength > 0 {
		line("Content-Length: ", strconv.FormatInt(r.ContentLength, 10))
	}
	names := make([]string, 0, 8)
	for name := range r.Header {
		if name != "User-Agent" {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	for _, name := range names {
		for _, value := range r.Header[name] {
			line(name, ": ", value)
		}
	}
	if line(); r.ContentLength == 0 {
		return nil
	}
	defer r.Body.Close()
	_, err := io.Copy(out, r.Body)
	return err
}

// readUsual returns an answer with its body, if it has all come, has a length, and is plainly well formed.
// Otherwise it takes nothing and returns nil, and net/http must judge.
func readUsual(in *bufio.Reader, r *http.Request) *http.Response {
	all, _ := in.Peek(in.Buffered())
	head, body, whole := bytes.Cut(all, []byte("\r\n\r\n"))
	status, lines, _ := strings.Cut(string(head), "\r\n")
	resp := &http.Response{Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Header: make(http.Header, 8), Request: r, ContentLength: int64(len(body))}
	switch resp.Status = strings.TrimPrefix(status, "HTTP/1.1 "); {
	case whole && status == "HTTP/1.1 200 OK":
		resp.StatusCode = http.StatusOK
	case whole && status == "HTTP/1.1 201 Created":
		resp.StatusCode = http.StatusCreated
	default:
		return nil
	}
	values := make([]string, 0, 12)
	for line := range strings.SplitSeq(lines, "\r\n") {
		name, value, _ := strings.Cut(line, ": ")
		if !isUsualHeader(name) || value == "" || value != textproto.TrimString(value) || strings.ContainsFunc(value, func(r rune) bool { return r < ' ' || r > '~' }) {
			return nil
		}
		if values = append(values, value); resp.Header[name] == nil {
			resp.Header[name] = slices.Clip(values[len(values)-1:])
		} else {
			resp.Header[name] = append(resp.Header[name], value)
		}
	}
	length := resp.Header["Content-Length"]
	if r.Method == http.MethodHead && length == nil && len(body) == 0 {
		resp.ContentLength = -1
	} else if r.Method == http.MethodHead || len(length) != 1 || length[0] != strconv.Itoa(len(body)) {
		return nil
	}
	resp.Body = io.NopCloser(bytes.NewReader(bytes.Clone(body)))
	return resp
}

func isUsualHeader(name string) bool {
	switch name {
	case "Access-Control-Allow-Origin", "Access-Control-Expose-Headers", "Cache-Control", "Content-Length", "Content-Type", "Date",
		"Link", "Location", "Replay-Nonce", "Retry-After":
		return true
	}
	return false
}
