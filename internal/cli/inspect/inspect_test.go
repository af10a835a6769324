package inspect

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unicode"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/validate/rules"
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
	ca.Format = window.Format3
	ca.Issue(hostile)
	f.Add(ca.SignSlice().Marshal())
	f.Add(ca.Sign().Marshal())
	f.Fuzz(func(t *testing.T, data []byte) {
		description, _ := File(data, ca.Policy)
		for _, field := range description {
			if strings.ContainsFunc(field.Value, unicode.IsControl) {
				t.Fatalf("%s is %q", field.Label, field.Value)
			}
		}
	})
}

func TestTheLineToBlockBarsEveryExponent(t *testing.T) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		t.Fatal(err)
	}
	form := func(exponent int) []byte {
		spki, _ := x509.MarshalPKIXPublicKey(&rsa.PublicKey{N: key.N, E: exponent})
		return spki
	}
	ca, path := policytest.NewCA(policy.Policy{}), filepath.Join(t.TempDir(), "leaked.txt")
	description, err := File(ca.Issue(policytest.Subject{Key: form(65539), Names: []string{"a.test"}})[0], ca.Policy)
	for _, field := range description {
		if field.Label == "Block as" {
			err = os.WriteFile(path, []byte(field.Value), 0o600)
		}
	}
	list, unread := rules.LoadBlocklist(path)
	if err = errors.Join(err, unread); err != nil {
		t.Fatal(err)
	}
	for _, exponent := range []int{65537, 65539, 65541} {
		if list.Check(form(exponent)) == nil {
			t.Errorf("the key passes under the exponent %d", exponent)
		}
	}
}
