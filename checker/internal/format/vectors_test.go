package format

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// A folder is one of those in docs/reference/vectors.
type folder string

const draft5, draft9 folder = "format3-draft5", "format3-draft9"

func (f folder) read(t testing.TB, name string) []byte {
	t.Helper()
	data, err := os.ReadFile(filepath.Join("../../../docs/reference/vectors", string(f), name))
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// verifier returns one that has taken these views.
func (f folder) verifier(t testing.TB, views ...string) *Verifier {
	t.Helper()
	p, err := ParsePolicy(string(f.read(t, "policy.toml")))
	if err != nil {
		t.Fatal(err)
	}
	v := NewVerifier(p)
	for _, name := range views {
		if err := v.AddView(f.read(t, name)); err != nil {
			t.Fatal(err)
		}
	}
	return v
}

type testVector struct {
	Comment, Update, Certificate, Name, Result string
	Views, Slices                              []string
	Time                                       time.Time
}

// judge returns why a vector is refused, if it is, and the result for a reason that has no name of its own.
func (f folder) judge(t *testing.T, c testVector) (otherwise string, err error) {
	v := f.verifier(t)
	for _, name := range c.Views {
		if err := v.AddView(f.read(t, name)); err != nil {
			return "bad-view", err
		}
	}
	if c.Update != "" {
		if err := v.AddUpdate(f.read(t, c.Update)); err != nil {
			return "bad-view", err
		}
	}
	if c.Certificate != "" {
		return "invalid", v.Verify(f.read(t, c.Certificate), c.Name, c.Time)
	}
	var signed [][]byte
	for _, name := range c.Slices {
		signed = append(signed, f.read(t, name))
	}
	return "bad-slice", v.VerifySlices(signed...)
}

func TestEveryVectorHasItsPublishedResult(t *testing.T) {
	for _, f := range []folder{".", draft5, draft9, "format3-retired"} {
		var vectors []testVector
		if err := json.Unmarshal(f.read(t, "vectors.json"), &vectors); err != nil || len(vectors) == 0 {
			t.Fatalf("%s has %d vectors: %v", f, len(vectors), err)
		}
		for _, c := range vectors {
			got, err := f.judge(t, c)
			for _, known := range []error{ErrConflict, ErrMissingSigners, ErrRevoked, ErrWindowTooOld, ErrExpired, ErrNotYetValid, ErrWrongName} {
				if errors.Is(err, known) {
					got = known.Error()
				}
			}
			if err == nil {
				got = "valid"
			}
			if got != c.Result {
				t.Errorf("%s: %s: got %s (%v), want %s", f, c.Comment, got, err, c.Result)
			}
		}
	}
}
