package main

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/internal/lab/policytest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
	"github.com/lantern-trust/lantern/policy"
)

// amendable returns a log with one operator that records what is posted to it, and
// saves the founding policy and its key files.
func amendable(t *testing.T) (l *logtest.Log, url string) {
	t.Chdir(t.TempDir())
	l = logtest.New(t, 1)
	saveFiles(t, map[string][]byte{"policy.toml": l.Policy().Marshal()})
	for number := range l.Policy().Members().All() {
		logtest.Must(t, policytest.Keys(number, 0).Save(fmt.Sprint(number, ".key")))
	}
	var mu sync.Mutex
	mux := http.NewServeMux()
	mux.Handle("/", l.Handler)
	mux.HandleFunc("POST "+api.PathAmendments, func(w http.ResponseWriter, r *http.Request) {
		mu.Lock()
		defer mu.Unlock()
		body, _ := io.ReadAll(r.Body)
		if a, err := policy.ParseAmendment(body); err == nil && a.Verify(l.Policy()) == nil {
			const untouched policy.Set = 0b11111000
			l.Enact(a, untouched)
			l.Append(0, untouched)
		}
		w.WriteHeader(http.StatusAccepted)
	})
	for _, alias := range []string{"/as2", "/as8"} {
		mux.Handle(alias+"/", http.StripPrefix(alias, mux))
	}
	url = logtest.Serve(t, mux)
	l.Amend(func(p *policy.Policy) { p.Operators[6].URL = url })
	l.Append(0, logtest.Everyone)
	return l, url
}

func TestAmendingFromTheFoundingPolicy(t *testing.T) {
	l, url := amendable(t)
	amend := func(line string, succeeds bool, text string) []byte {
		t.Helper()
		return expectRun(t, "amend "+line+" --policy policy.toml", succeeds, text)
	}
	sign := func(file string, keys ...string) {
		t.Helper()
		for _, key := range keys {
			amend("sign "+file+" --key "+key+".key", true, "")
		}
	}
	expectRun(t, "keygen --name New --number 8 --peer-address 127.0.0.1:7008 --out new --url "+url+"/as8", true, "")
	amend("draft --remove 1 --add new/operator.toml --out a", true, "Operator 1 (operator-1) leaves.\n  Operator 8 (New) joins.")
	amend("draft --capacity 500 --out a", false, "a exists")
	amend("draft --capacity 500 --out rival", true, "The capacity changes from 1000000 to 500.")
	amend("draft --remove 1,2,3 --out b", false, "at most 2 may at once")
	amend("draft --remove 9 --out b", false, "no operator 9")
	amend("draft --url 1="+url+" --out b", false, "are both at "+url)
	amend("draft --out b", false, "changes nothing")
	sign("rival", "1", "2", "3", "4", "5")

	// Two copies go round at once, and one comes back from a mail program.
	unsigned, _ := os.ReadFile("a")
	saveFiles(t, map[string][]byte{"copy": []byte("Here it is:\r\n" + strings.ReplaceAll(string(unsigned), "\n", "\r\n  "))})
	sign("a", "2", "3", "new/operator")
	sign("copy", "3", "4", "5")
	amend("submit a copy", false, "It needs 1 more of 1, 6, 7.")
	amend("show a rival", false, "not the same")
	amend("sign rival --key new/operator.key", false, "neither in force nor brought in")
	sign("copy", "6")
	amend("submit copy", false, "Operator 8 must sign it with the new key file.")
	amend("show a copy", true, "Approved by: 2, 3, 4, 5, 6. It is ready to submit.")
	amend("submit a copy", true, "Window 3 recorded it as amendment 2. It is in force from batch 5")
	amend("submit a copy", false, "it has already been made")
	amend("submit rival", false, "another change to the same policy came first")

	expectRun(t, "keygen --name operator-2 --number 2 --peer-address 127.0.0.1:7002 --out 2 --keep-cosign-key 2.key --url "+url+"/as2", true, "")
	said := amend("draft --update 2/operator.toml --caa-identity CA.example --acme-url 3=https://acme.example/ --shared-url https://all.example/ --out c", true, "gets a new peer key")
	if text := string(said); strings.Contains(text, "cosigning") || !strings.Contains(text, "from none to ca.example.") || !strings.Contains(text, "from none to https://all.example.") {
		t.Errorf("the draft says:\n%s", text)
	}
	amend("sign c --key 1.key", false, "neither in force nor brought in")
	sign("c", "2/operator", "3", "4", "5", "new/operator")
	amend("submit c", true, "amendment 3")

	saveFiles(t, map[string][]byte{"current.toml": amend("fetch", true, "Amendments: 3")})
	expectRun(t, "inspect current.toml", true, l.Policy().RevisionHash().String())
	expectRun(t, "amend draft --policy current.toml --offline --remove 8 --out d", true, "Amendment 4")
}
