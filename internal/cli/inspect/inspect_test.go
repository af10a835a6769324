package inspect

import (
	"strings"
	"testing"
	"unicode"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// No file may put a line of its own, or an escape sequence, on the terminal.
func FuzzFile(f *testing.F) {
	ca := policytest.NewCA(policy.Policy{})
	hostile := policytest.Subject{Key: []byte("\x30\x05\x30\x00\x03\x01\x00"), Names: []string{"a\nValidators\t1\x1b[2J", "peer_key"}}
	for _, seed := range [][]byte{ca.Issue(hostile)[0], ca.Policy.Operators[0].Marshal(), ca.Sign().Marshal(), window.View{ca.Sign()}.Marshal()} {
		if _, err := File(seed, ca.Policy); err != nil {
			f.Fatal(err)
		}
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		description, _ := File(data, ca.Policy)
		for _, field := range description {
			if strings.ContainsFunc(field.Value, unicode.IsControl) {
				t.Fatalf("%s is %q", field.Label, field.Value)
			}
		}
	})
}
