//go:build drill

package drill

import (
	"encoding/pem"
	"fmt"
	"net/http"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/acmeclient"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// An operator finds an account's certificates across a change of its key, and a site's owner gets and revokes one by its number.
func TestEntriesAreFoundByAccountAndFetchedByNumber(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{Scenario: consortium(5 * time.Second)})
	ctx, victim := t.Context(), newOwner(t, lab, 1, "b.test")
	door := must(acmeclient.Dial(ctx, http.DefaultClient, lab.Operator(1).ACME))
	wanted, other := must(door.Register(ctx, newKey())), must(door.Register(ctx, newKey()))
	issue := func(a *acmeclient.Account, name string) uint64 {
		o := must(a.NewOrder(ctx, name))
		token := must(a.Challenge(ctx, o.Authorizations[0], request.DNS01)).Token
		check(t, lab.Sites.AddRecord(txtRecord(name, request.TXTValue(request.KeyAuthorization(token, must(request.Thumbprint(spki(a.Key))))))))
		check(t, a.Validate(ctx, o, request.DNS01))
		check(t, a.Finalize(ctx, o, newKey()))
		return must(mtc.ParseCertificate(must(a.Collect(ctx, o))[0])).Index
	}
	firstKey := victim.write("first.pem", string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: spki(wanted.Key)})))
	before, strangers := issue(wanted, "a.test"), issue(other, "b.test")
	changeKey(t, wanted, newKey())
	must(wanted.Post(ctx, wanted.URL, map[string][]string{"contact": {"mailto:admin@a.test"}}, nil))
	after := issue(wanted, "c.test")

	find := func(want string, args ...string) {
		t.Helper()
		victim.eventually(func() error { // Operator 2 may not have been among the first five.
			args := append([]string{"find", "--policy", lab.PolicyPath, "--data", lab.Operator(2).Data}, args...)
			if out, err := victim.command(ctx, lab.Lantern, args...).Output(); err != nil || string(out) != want {
				return fmt.Errorf("%v prints %q, want %q: %w", args, out, want, err)
			}
			return nil
		})
	}
	for _, account := range []string{wanted.URL, path.Base(wanted.URL), firstKey} {
		find(fmt.Sprintf("%d\n%d\n", before, after), "--account", account)
	}
	find(path.Base(wanted.URL)+"\t2\tmailto:admin@a.test\n", "--domain", "a.test", "--domain", "c.test", "--contacts")
	find(fmt.Sprintln(strangers), "--method", "dns-01", "--key-type", "p256", "--domain", "b.test", "--from", "2020-01-01")
	find("", "--method", "http-01", "--door", "1")

	entry := []string{"--policy", lab.PolicyPath, "--entry", fmt.Sprint(strangers)}
	if got := victim.verify(victim.write("theirs.pem", string(victim.run(lab.Lantern, append([]string{"rebuild"}, entry...)...))), "b.test"); got.Index != strangers {
		t.Errorf("rebuild gives entry %d", got.Index)
	}
	for _, want := range []string{"has revoked certificate " + fmt.Sprint(strangers), "Nothing to do"} {
		if out := victim.run(lab.Lantern, append([]string{"revoke", "--standalone", victim.address()}, entry...)...); !strings.Contains(string(out), want) {
			t.Errorf("revoke says %q, want %q", out, want)
		}
	}
	if out, err := victim.command(ctx, lab.Lantern, "rebuild", "--policy", lab.PolicyPath, "--entry", "99999999").CombinedOutput(); err == nil || !strings.Contains(string(out), "entry 99999999") {
		t.Errorf("for an entry that does not exist, rebuild says %s", out)
	} else {
		t.Logf("%s", out)
	}
}
