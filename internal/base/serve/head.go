package serve

import (
	"bytes"
	"net/http"
	"net/textproto"
	"net/url"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"
)

const (
	// maxFastBody is the longest body that is read without net/http, and maxFastFields the most header fields.
	maxFastBody   = 32 << 10
	maxFastFields = 16
)

// A head is a request line and its header. Its memory serves one call after another.
type head struct {
	http.Request
	url    url.URL
	values [maxFastFields]string
}

// parse reads a call to a path below prefix from the start of b, and returns the bytes that follow its header. It takes
// only the plainest form, which net/http reads the same way, and a header that is all there.
func (h *head) parse(b []byte, prefix string) (rest []byte, ok bool) {
	end := bytes.Index(b, []byte("\r\n\r\n"))
	if end < 0 {
		return nil, false
	}
	line, fields, _ := strings.Cut(string(b[:end]), "\r\n")
	method, line, _ := strings.Cut(line, " ")
	path, proto, _ := strings.Cut(line, " ")
	if method != http.MethodPost && method != http.MethodGet && method != http.MethodHead || proto != "HTTP/1.1" ||
		!strings.HasPrefix(path, prefix) || !IsPlainPath(path) {
		return nil, false
	}
	header := h.Header
	if clear(header); header == nil {
		header = make(http.Header, 8)
	}
	h.url = url.URL{Path: path}
	h.Request = http.Request{Method: method, URL: &h.url, RequestURI: path, Proto: proto, ProtoMajor: 1, ProtoMinor: 1, Header: header, Body: http.NoBody}
	for fields != "" {
		if line, fields, _ = strings.Cut(fields, "\r\n"); !h.add(line) {
			return nil, false
		}
	}
	return b[end+4:], h.Host != ""
}

func (h *head) add(line string) bool {
	name, value, ok := strings.Cut(line, ":")
	count := len(h.Header)
	if value = strings.Trim(value, " \t"); !ok || count == maxFastFields || !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
		return false
	}
	switch name = textproto.CanonicalMIMEHeaderKey(name); name {
	case "Host":
		ok, h.Host = h.Host == "", value
		return ok && value != "" && httpguts.ValidHostHeader(value)
	case "Content-Length":
		length, err := strconv.ParseUint(value, 10, 16)
		ok, h.ContentLength = err == nil && length <= maxFastBody, int64(length)
	case "Connection":
		h.Close = value == "close"
		ok = h.Close || value == "keep-alive" || value == "Keep-Alive"
	case "Transfer-Encoding", "Trailer", "Expect", "Upgrade", "Pragma":
		return false
	}
	h.values[count] = value
	h.Header[name] = h.values[count : count+1 : count+1]
	return ok && len(h.Header) > count
}

// IsPlainPath reports whether a request's target is a path with nothing to unescape, and no query.
func IsPlainPath(target string) bool {
	for _, c := range []byte(target) {
		if plain := 'a' <= c && c <= 'z' || '-' <= c && c <= '9' || 'A' <= c && c <= 'Z' || c == '_'; !plain {
			return false
		}
	}
	return strings.HasPrefix(target, "/")
}
