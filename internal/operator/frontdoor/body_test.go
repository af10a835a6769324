package frontdoor

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/api"
)

// FuzzCompactSubmission demands that encoding/json agree with whatever readCompact reads.
func FuzzCompactSubmission(f *testing.F) {
	body, _ := json.Marshal(api.Submission{Requests: [][]byte{{1}, {}, {0xff, 0xfe, 0xfd}}})
	if len(readCompact(body)) != 3 || len(readCompact(append(body, '\n'))) != 3 {
		f.Errorf("%s is not read", body)
	}
	for i := range len(body) + 1 {
		f.Add(body[:i])
		for _, c := range []string{"", `"`, `\`, ",", `","`, "]", "A", "=", " ", "\n", "\r"} {
			f.Add(slices.Concat(body[:i], []byte(c), body[i:]))
			f.Add(slices.Concat(body[:i], []byte(c), body[min(i+1, len(body)):]))
		}
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var want api.Submission
		if got, err := readCompact(body), json.Unmarshal(body, &want); got != nil && (err != nil || !slices.EqualFunc(got, want.Requests, bytes.Equal)) {
			t.Errorf("got %x, want %x, %v", got, want.Requests, err)
		}
	})
}

func BenchmarkReadSubmission(b *testing.B) {
	body, _ := json.Marshal(api.Submission{Requests: slices.Repeat([][]byte{make([]byte, 900)}, api.MaxBulk)})
	for name, body := range map[string][]byte{"compact": body, "spaced": append([]byte(" "), body...)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := readSubmission(body); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
