package verify_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// vectorsDir is published, for those who write a verifier. Its README says how to read it.
const vectorsDir = "../docs/reference/vectors"

var rewrite = flag.Bool("rewrite", false, "make the test vectors anew")

type vector struct {
	Comment     string    `json:"comment"`
	Views       []string  `json:"views"`
	Update      string    `json:"update,omitempty"`
	Slices      []string  `json:"slices,omitempty"`
	Certificate string    `json:"certificate,omitempty"`
	Name        string    `json:"name,omitempty"`
	Time        time.Time `json:"time,omitzero"`
	Result      string    `json:"result"`
}

// TestVectors uses only the published files, so it also shows that what earlier
// releases wrote is still read.
func TestVectors(t *testing.T) {
	for name, write := range map[string]func(*testing.T, string){".": writeVectors, "format3-draft5": writeDraft5Vectors, "format3-draft9": writeDraft9Vectors, "format3-retired": writeRetiredVectors} {
		t.Run(name, func(t *testing.T) {
			dir := filepath.Join(vectorsDir, name)
			if *rewrite {
				write(t, dir)
			}
			checkVectors(t, dir)
		})
	}
}

func checkVectors(t *testing.T, dir string) {
	read := func(name string) []byte {
		data, err := os.ReadFile(filepath.Join(dir, name))
		if err != nil {
			t.Fatal(err)
		}
		return data
	}
	p, err := policy.Parse(read("policy.toml"))
	wantError(t, "policy", err, nil)
	var vectors []vector
	decoder := json.NewDecoder(bytes.NewReader(read("vectors.json")))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&vectors); err != nil || len(vectors) == 0 {
		t.Fatalf("%d vectors: %v", len(vectors), err)
	}
	for _, c := range vectors {
		if got, err := c.run(p, read); got != c.Result {
			t.Errorf("%s: got %s (%v), want %s", c.Comment, got, err, c.Result)
		}
	}
}

func (c vector) run(p *policy.Policy, read func(string) []byte) (result string, err error) {
	v := verify.New(p)
	take := func(view window.View, failure error) {
		if err = errors.Join(err, failure); err == nil {
			err = v.Update(view)
		}
	}
	for _, name := range c.Views {
		take(window.ParseView(p, read(name)))
	}
	if c.Update != "" {
		take(v.View().ParseUpdate(p, read(c.Update)))
	}
	switch {
	case errors.As(err, new(*verify.ConflictError)):
		return "conflict", err
	case err != nil:
		return "bad-view", err
	case c.Slices != nil:
		return c.runSlices(v, read)
	}
	switch err = v.Verify(read(c.Certificate), c.Name, c.Time); {
	case err == nil:
		return "valid", nil
	case errors.Is(err, verify.ErrNotYetValid):
		return "not-yet-valid", err
	case errors.Is(err, verify.ErrWindowTooOld):
		return "window-too-old", err
	case errors.Is(err, verify.ErrExpired):
		return "expired", err
	case errors.Is(err, verify.ErrRevoked):
		return "revoked", err
	case errors.Is(err, verify.ErrWrongName):
		return "wrong-name", err
	case errors.As(err, new(*verify.MissingSignersError)):
		return "missing-signers", err
	}
	return "invalid", err
}

func (c vector) runSlices(v *verify.Verifier, read func(string) []byte) (result string, err error) {
	var heads []*window.Slice
	for _, name := range c.Slices {
		s, err := window.ParseSignedSlice(v.Policy(), read(name))
		if err == nil {
			err = s.Verify(v.Policy())
		}
		if err != nil {
			return "bad-slice", err
		}
		err = s.AgreesWith(v.View()[0].Window)
		for _, other := range heads {
			err = errors.Join(err, s.Agrees(other))
		}
		if err != nil {
			return "conflict", err
		}
		heads = append(heads, s.Slice)
	}
	return "valid", nil
}
