package serve

import (
	"bytes"
	"io"
	"iter"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/net/http/httpguts"
)

// Fields are an answer's header fields as they are sent, one to a line. Names are in canonical form.
type Fields []byte

// Add appends a field, whose value comes in parts. A line break in that becomes a space.
func (f Fields) Add(name string, value ...string) Fields {
	f = append(append(f, name...), ": "...)
	start := len(f)
	for _, part := range value {
		f = append(f, part...)
	}
	for _, lineBreak := range [...]byte{'\r', '\n'} {
		for i := bytes.IndexByte(f[start:], lineBreak); i >= 0; i = bytes.IndexByte(f[start:], lineBreak) {
			f[start+i] = ' '
		}
	}
	return append(f, "\r\n"...)
}

func (f Fields) all() iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		for line := range bytes.Lines(f) {
			if colon := bytes.IndexByte(line, ':'); colon > 0 && colon+4 <= len(line) && !yield(line[:colon], line[colon+2:len(line)-2]) {
				return
			}
		}
	}
}

// A Reply is a whole answer. Its fields leave out the length and the date.
type Reply struct {
	Status int
	Fields Fields
	Body   []byte
}

// Write answers a call, with any headers that w has already. It keeps nothing of r. It costs
// less than w's own methods, which must not be used afterwards.
func (r Reply) Write(w http.ResponseWriter) {
	if whole, ok := w.(interface{ reply(Reply) }); ok {
		whole.reply(r)
		return
	}
	for name, value := range r.Fields.all() {
		w.Header().Add(string(name), string(value))
	}
	if len(r.Body) > 0 {
		w.Header().Set("Content-Length", strconv.Itoa(len(r.Body)))
	}
	w.WriteHeader(max(r.Status, http.StatusOK))
	_, _ = w.Write(r.Body) // fails only if the client has gone
}

// A recorder is the http.ResponseWriter of a call that is answered in one piece.
type recorder struct {
	to     func(Reply) // is called once
	sent   bool
	header http.Header // or nil
	status int
	body   []byte
}

func (a *recorder) Header() http.Header {
	if a.header == nil {
		a.header = http.Header{}
	}
	return a.header
}

func (a *recorder) WriteHeader(status int) { a.status = status }

func (a *recorder) Write(b []byte) (int, error) {
	a.body = append(a.body, b...)
	return len(b), nil
}

// end sends what has been written, or no status if the handler has panicked.
func (a *recorder) end(panicked bool) {
	if !panicked {
		a.reply(Reply{Status: a.status, Body: a.body})
	} else if !a.sent {
		a.to(Reply{})
	}
}

func (a *recorder) reply(r Reply) {
	if a.sent {
		return
	}
	a.sent, r.Status, r.Fields = true, max(r.Status, http.StatusOK), slices.Clip(r.Fields)
	for name, values := range a.header {
		if name != "Content-Length" && name != "Transfer-Encoding" && httpguts.ValidHeaderFieldName(name) {
			for _, value := range values {
				r.Fields = r.Fields.Add(name, value)
			}
		}
	}
	a.to(r)
}

var wireBuffers = sync.Pool{New: func() any { return new([]byte) }}

// send writes an answer to a call with the given method, in one write unless it is large. If the connection could be kept, keep is asked.
// Without keep the answer has no length, and ends with its connection. send reports whether that can take another call.
func (r Reply) send(to io.Writer, c *conn, method string, keep func() bool) bool {
	var (
		nonce         *string
		closes, typed bool
	)
	for name, value := range r.Fields.all() {
		switch string(name) {
		case headerNonce:
			nonce = new(string(value))
		case "Connection":
			closes = string(value) == "close"
		case "Content-Type":
			typed = true
		}
	}
	c.nonce.Store(nonce)
	kept := !closes && keep != nil && keep()

	buffer := wireBuffers.Get().(*[]byte)
	b := append(strconv.AppendInt(append((*buffer)[:0], "HTTP/1.1 "...), int64(r.Status), 10), ' ')
	b = append(append(b, http.StatusText(r.Status)...), "\r\nDate: "...)
	f := append(append(Fields(time.Now().UTC().AppendFormat(b, http.TimeFormat)), "\r\n"...), r.Fields...)
	if !kept && !closes {
		f = f.Add("Connection", "close")
	}
	if r.Status == http.StatusNoContent || r.Status == http.StatusNotModified {
		r.Body = nil
	} else if keep != nil && (len(r.Body) > 0 || method != http.MethodHead) {
		f = f.Add("Content-Length", strconv.Itoa(len(r.Body)))
	}
	if len(r.Body) > 0 && !typed {
		f = f.Add("Content-Type", http.DetectContentType(r.Body))
	}
	if method == http.MethodHead {
		r.Body = nil
	}
	f = append(f, "\r\n"...)
	first := min(len(r.Body), max(freeWrite-len(f), 0)) // which fills a record of TLS
	*buffer = append(f, r.Body[:first]...)
	_, err := to.Write(*buffer)
	if wireBuffers.Put(buffer); err == nil && first < len(r.Body) {
		_, err = to.Write(r.Body[first:])
	}
	return kept && err == nil
}
