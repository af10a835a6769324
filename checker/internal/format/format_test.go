package format

import (
	"bytes"
	"compress/gzip"
	"encoding/hex"
	"encoding/json"
	"os"
	"strings"
	"testing"
	"time"
)

// The examples are those of docs/reference/formats.md and docs/reference/api.md.

func TestExampleEntry(t *testing.T) {
	oid, _ := validatorsOID("32473.1")
	id, _ := relativeOID("32473.1")
	p := &Policy{caID: "32473.1", validatorsOID: oid, keyID: id, Start: time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC), Period: time.Hour, WindowLength: 336}
	e := &Entry{Validators: SetOf(1, 2, 3, 4, 5), Names: []string{"example.test"}}
	key, _ := hex.DecodeString("302a300506032b6570032100" + strings.Repeat("00", 32))
	e.setKey(key)
	if got := Leaf(p.encodeEntry(e)).String(); got != "29e00c46b4abfc07775e7a9d19334bbdb0a27357d974523e818cc64f0c2ad2a8" {
		t.Errorf("the leaf hash is %s", got)
	}
}

func TestExampleAnswer(t *testing.T) {
	var order Hash
	if err := order.UnmarshalText([]byte("f6a1ab0ce01f5aef1b72a6c47d740ecff8e9bfa9d6198511907462fc391306f2")); err != nil {
		t.Fatal(err)
	}
	account, _ := hex.DecodeString("302a300506032b65700321003b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29")
	thumbprint, err := Thumbprint(account)
	if got := Answer("dns-01", order, "example.test", thumbprint); err != nil || got != "t-uAQncKLRZq-Fy9hbthBwTw2EFMpTmNAWvvXnDtM94" {
		t.Errorf("the TXT value is %s, error %v", got, err)
	}
}

func TestHashBundles(t *testing.T) {
	bundle := func(entries int) []byte {
		var b bytes.Buffer
		w := gzip.NewWriter(&b)
		_, _ = w.Write(bytes.Repeat(vector(2, "entry"), entries))
		_ = w.Close()
		return vector(4, b.Bytes())
	}
	var want Tree
	for range 259 {
		want.Add(Leaf([]byte("entry")))
	}
	if got, err := HashBundles(append(bundle(256), bundle(3)...)); err != nil || got.Root() != want.Root() {
		t.Errorf("got a tree of %d entries, error %v", got.Size, err)
	}
	for name, raw := range map[string][]byte{"short first": append(bundle(3), bundle(256)...), "long": bundle(259), "cut": bundle(3)[:20]} {
		if _, err := HashBundles(raw); err == nil {
			t.Errorf("accepted a %s bundle", name)
		}
	}
}

// FuzzParsers gives every parser the bytes of a real record, and mutations of
// them. None may panic, and an entry that parses must be well formed.
func FuzzParsers(f *testing.F) {
	p := seed(f)
	f.Fuzz(func(t *testing.T, raw []byte) {
		_, _ = ParsePolicy(string(raw))
		_, _ = p.ParseWindow(raw)
		_, _ = p.ParseView(raw)
		_, _ = HashBundles(raw)
		_, _ = p.ParseRequest(raw)
		_, _ = p.ParseCertificate(raw)
		_, _, _ = p.VerifySignature(&Window{}, raw)
		_, _ = p.ParseSlice(raw)
		_, _ = p.VerifySlice(raw)
		if e, err := p.ParseEntry(raw); err == nil && (len(e.Names) == 0 || e.Validators.Has(0)) {
			t.Errorf("accepted %+v", e)
		}
	})
}

func seed(f *testing.F) (p *Policy) {
	check := func(err error) {
		if err != nil {
			f.Fatal(err)
		}
	}
	file, err := os.Open("../check/testdata/record.jsonl.gz")
	check(err)
	defer file.Close()
	unzipped, err := gzip.NewReader(file)
	check(err)
	for in := json.NewDecoder(unzipped); in.More(); {
		var l struct {
			Policy           string
			Raw, Certificate []byte
			Entries          [][]byte
		}
		check(in.Decode(&l))
		if l.Policy != "" {
			p, err = ParsePolicy(l.Policy)
			check(err)
		}
		for _, raw := range append(l.Entries, l.Raw, l.Certificate, []byte(l.Policy)) {
			if len(raw) > 0 {
				f.Add(raw)
			}
		}
	}
	return p
}
