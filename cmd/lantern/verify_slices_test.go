package main

import (
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

func TestVerifyAndInspectInFormat3(t *testing.T) {
	t.Chdir(t.TempDir())
	ca := policytest.NewCA(policy.Policy{Start: time.Now().Add(-90 * time.Minute).Truncate(time.Second), Instant: true, MTCDraft: mtc.Draft9})
	ca.Format = window.Format3
	ca.Issue()
	key := append([]byte("\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21"), make([]byte, 33)...)
	standalone := ca.Slice(policytest.Subject{Key: key, Names: []string{"a.test"}, Validators: 0b111110})[0]
	slice := ca.SignSlice(1, 2, 3, 4, 5)
	ca.Issue()
	without := window.View{ca.Sign(1, 2, 3, 4, 6)}
	with, err := without.WithCosignatures(ca.Nodes(), slice.Cosignatures()...)
	if err != nil {
		t.Fatal(err)
	}
	saveFiles(t, map[string][]byte{
		"policy.toml": ca.Policy.Marshal(), "standalone.der": standalone, "compact.der": ca.Compact(standalone),
		"with.view": with.Marshal(), "without.view": without.Marshal(), "slice": slice.Marshal(),
	})

	const verify, vouched = "verify --policy policy.toml --name a.test ", "1, 2, 3, 4, 5 validated it and signed its entry in batch 1"
	expectRun(t, verify+"--offline standalone.der", true, vouched)
	expectRun(t, verify+"--view without.view standalone.der", true, vouched)
	expectRun(t, verify+"--view with.view compact.der", true, vouched)
	expectRun(t, verify+"--view without.view compact.der", false, "no signature from operator 5")
	expectRun(t, verify+"--offline compact.der", false, "This is the compact form")

	for file, wants := range map[string][]string{
		"standalone.der": {"Draft 9", "Key type Ed25519", "Batch 1", "standalone, with 5 signatures"},
		"policy.toml":    {"Instant true", "Draft 9"},
		"slice":          {"Slice 2", "size 513", "4, 5 (verified)"},
		"with.view":      {"Format 3", "Subtree [512, 513)", "Signed size 513, by operator 5", "4, 6 (verified)"},
	} {
		said := strings.Join(strings.Fields(string(expectRun(t, "inspect --policy policy.toml "+file, true, ""))), " ")
		for _, want := range wants {
			if !strings.Contains(said, want) {
				t.Errorf("%s: no %q in: %s", file, want, said)
			}
		}
	}
}

func TestAmendingInstantAndDraft(t *testing.T) {
	t.Chdir(t.TempDir())
	five, _ := policytest.New(policy.Policy{}, 7)
	nine, _ := policytest.New(policy.Policy{Instant: true, MTCDraft: mtc.Draft9}, 7)
	saveFiles(t, map[string][]byte{"5.toml": five.Marshal(), "9.toml": nine.Marshal()})
	expectRun(t, "keygen --name operator-2 --number 2 --peer-address 127.0.0.1:7002 --url http://127.0.0.1:8002 --out 2", true, "")
	const draft = "amend draft --offline --expires 80000h --policy "
	expectRun(t, draft+"5.toml --instant --draft 9 --out a", true, "from false to true.\n  The draft changes from 5 to 9.\n\nOperators record it only once")
	expectRun(t, "amend show --policy 5.toml a", true, "from 5 to 9")
	expectRun(t, draft+"5.toml --draft 7 --out b", false, "want 5 or 9")
	expectRun(t, draft+"9.toml --instant=false --out c", true, "from true to false")
	expectRun(t, draft+"9.toml --update 2/operator.toml --out d", true, "cosigner ID changes from 32473.76.2.2 to 32473.76.2.2.1")
	if said := string(expectRun(t, draft+"5.toml --update 2/operator.toml --out e", true, "new cosigning key")); strings.Contains(said, "cosigner ID") {
		t.Errorf("at draft 5, a new key keeps its ID unless it is given one:\n%s", said)
	}
}
