package window_test

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

func TestCheckpointWithOtherSignatures(t *testing.T) {
	ca := policytest.NewCA(policy.Policy{})
	ca.Issue()
	lines := slices.Collect(strings.Lines(string(ca.Sign(1, 2, 3, 4, 5, 6).Checkpoint(ca.Policy))))
	text, four, fifth, sixth := strings.Join(lines[:4], ""), strings.Join(lines[4:8], ""), lines[8], lines[9]
	const witness = "— witness.example AAAAAAECAwQ=\n"
	sameName := strings.Join(strings.Fields(sixth)[:2], " ") + " AAAAAAECAwQ=\n"
	for name, c := range map[string]struct {
		signatures string
		valid      bool
	}{
		"a witness last":                {four + fifth + witness, true},
		"witnesses first and between":   {strings.Repeat(witness, 100) + fifth + witness + four, true},
		"another key of an operator":    {four + fifth + sameName, true},
		"a witness is no operator":      {four + witness, false},
		"an operator counts once":       {four + lines[4], false},
		"an operator's bad cosignature": {four + fifth + sixth[:100] + "AAAA" + sixth[104:], false},
		"a line that is no signature":   {four + fifth + "hello\n", false},
		"no last newline":               {four + strings.TrimSpace(fifth), false},
	} {
		if _, _, err := window.VerifyCheckpoint(ca.Policy, []byte(text+c.signatures)); (err == nil) != c.valid {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func FuzzVerifyCheckpoint(f *testing.F) {
	ca := policytest.NewCA(policy.Policy{})
	ca.Issue()
	p, good := ca.Policy, ca.Sign(1, 2, 4, 6, 7).Checkpoint(ca.Policy)
	four := ca.Sign(1, 2, 3, 4).Checkpoint(p)
	if _, _, err := window.VerifyCheckpoint(p, four); !errors.Is(err, window.ErrNoQuorum) {
		f.Errorf("four cosignatures: %v", err)
	}
	f.Add(good)
	f.Add(good[:len(good)-1])
	f.Add(ca.Sign(1, 2, 3, 4, 5, 6, 7).Checkpoint(p)[1:])
	f.Add(ca.Sign(1, 1, 2, 3, 4).Checkpoint(p))
	f.Add(bytes.Replace(good, []byte("\n0\n"), []byte("\n1\n"), 1))
	f.Add(bytes.Replace(good, []byte("\n0\n"), []byte("\n00\n"), 1))
	f.Fuzz(func(t *testing.T, note []byte) {
		_, root, err := window.VerifyCheckpoint(p, note)
		if err == nil && (root != ca.Window.Root || bytes.Count(note, []byte("\n— ")) < p.Quorum) || err != nil && bytes.Equal(note, good) {
			t.Errorf("root %v and error %v for %.200q", root, err, note)
		}
	})
}
