package frontdoor

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"github.com/lantern-trust/lantern/api"
)

// FuzzSubmission demands that the door read a submission as encoding/json does, and take none that is empty or too long.
func FuzzSubmission(f *testing.F) {
	body, _ := json.Marshal(api.Submission{Requests: [][]byte{{1}, {}, {0xff, 0xfe, 0xfd}}})
	for _, body := range [][]byte{body, append(body, '\n')} {
		if got, err := readSubmission(body); len(got) != 3 || err != nil {
			f.Errorf("%s is not read: %v", body, err)
		}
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
		got, refusal := readSubmission(body)
		if err := json.Unmarshal(body, &want); refusal == nil && (err != nil || len(got) == 0 || len(got) > api.MaxBulk || !slices.EqualFunc(got, want.Requests, bytes.Equal)) {
			t.Errorf("got %x, want %x, %v", got, want.Requests, err)
		}
	})
}

func BenchmarkReadSubmission(b *testing.B) {
	body, _ := json.Marshal(api.Submission{Requests: slices.Repeat([][]byte{make([]byte, 900)}, api.MaxBulk)})
	for b.Loop() {
		if _, err := readSubmission(body); err != nil {
			b.Fatal(err)
		}
	}
}
