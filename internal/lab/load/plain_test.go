package load

import (
	"bufio"
	"bytes"
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"
)

func TestACallIsWrittenAsNetHTTPWritesIt(t *testing.T) {
	for _, method := range []string{http.MethodGet, http.MethodHead, http.MethodPost} {
		for _, body := range []string{"", "{}"} {
			for _, last := range []bool{false, true} {
				written := func(write func(*bufio.Writer, *http.Request) error) string {
					r, _ := http.NewRequest(method, "https://door.test:8443/acme/new-order", strings.NewReader(body))
					r.Header, r.Close = http.Header{"User-Agent": {"lego"}, "X-Forwarded-For": {"100.64.0.1"}, "Content-Type": {"a/b"}}, last
					var all bytes.Buffer
					out := bufio.NewWriter(&all)
					if err := write(out, r); err != nil || out.Flush() != nil {
						t.Fatal(err)
					}
					return all.String()
				}
				if got, want := written(writeCall), written(func(out *bufio.Writer, r *http.Request) error { return r.Write(out) }); got != want {
					t.Errorf("got %q, want %q", got, want)
				}
			}
		}
	}
}

// FuzzUsualAnswer demands that net/http agree with whatever readUsual finds.
func FuzzUsualAnswer(f *testing.F) {
	reader := func(text string) *bufio.Reader {
		in := bufio.NewReader(strings.NewReader(text))
		_, _ = in.Peek(1)
		return in
	}
	for method, text := range map[string]string{
		http.MethodPost: "HTTP/1.1 201 Created\r\nLink: <a>\r\nContent-Length: 2\r\nLink: <b>\r\nReplay-Nonce: n\r\n\r\n{}",
		http.MethodHead: "HTTP/1.1 200 OK\r\nReplay-Nonce: n\r\n\r\n",
	} {
		if readUsual(reader(text), &http.Request{Method: method}) == nil { //nolint:bodyclose // It is in memory.
			f.Errorf("%q is not read as usual", text)
		}
		for i := range text {
			for _, c := range []string{"", " ", "\n", "0", "\x00"} {
				f.Add(method, text[:i]+c+text[i:])
				f.Add(method, text[:i]+c+text[i+1:])
			}
		}
	}
	f.Fuzz(func(t *testing.T, method, text string) {
		r := &http.Request{Method: method}
		got := readUsual(reader(text), r) //nolint:bodyclose // It is in memory.
		if got == nil {
			return
		}
		want, err := http.ReadResponse(reader(text), r) //nolint:bodyclose // It is in memory.
		if err != nil {
			t.Fatal(err)
		}
		gotBody, _ := io.ReadAll(got.Body)
		wantBody, _ := io.ReadAll(want.Body)
		if got.Body, want.Body = nil, nil; !reflect.DeepEqual(got, want) || !bytes.Equal(gotBody, wantBody) {
			t.Errorf("got %+v, %q\nwant %+v, %q", got, gotBody, want, wantBody)
		}
	})
}
