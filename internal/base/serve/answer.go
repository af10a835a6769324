package serve

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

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

// addTo takes two allocations, however many fields there are.
func (f Fields) addTo(h http.Header) {
	values := make([]string, 0, bytes.Count(f, []byte("\n")))
	for line := range strings.Lines(string(f)) {
		name, value, _ := strings.Cut(strings.TrimSuffix(line, "\r\n"), ": ")
		if values = append(values, value); h[name] == nil {
			h[name] = slices.Clip(values[len(values)-1:])
		} else {
			h[name] = append(h[name], value)
		}
	}
}

// A Reply is a whole answer. Its fields leave out the length and the date.
type Reply struct {
	Status int
	Fields Fields
	Body   []byte
}

// Write answers a call, with any headers that w has already. It keeps nothing of r, and a relayed
// call's answer leaves with no copy. Nothing may be written afterwards.
func (r Reply) Write(w http.ResponseWriter) {
	if whole, ok := w.(*recorder); ok {
		whole.reply(r)
		return
	}
	r.Fields.addTo(w.Header())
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

// send writes an answer with the given header, and says whether its connection is kept.
func (r Reply) send(to io.Writer, header http.Header, keep bool) error {
	response := http.Response{
		ProtoMajor: 1, ProtoMinor: 1, StatusCode: r.Status, Header: header,
		ContentLength: int64(len(r.Body)), Body: io.NopCloser(bytes.NewReader(r.Body)), Close: !keep,
	}
	var wire bytes.Buffer
	wire.Grow(len(r.Body) + 512)
	_ = response.Write(&wire) // a buffer takes anything
	_, err := to.Write(wire.Bytes())
	return err
}
