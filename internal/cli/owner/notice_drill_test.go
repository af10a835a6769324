//go:build drill

package owner_test

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/lantern-trust/lantern/internal/lab/labtest"
)

func TestANoticeOutlivesAnEviction(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: `consortium = { period = "3s" }`})
	u := user{t, lab, t.TempDir()}
	u.check(os.Symlink(lab.PolicyPath, filepath.Join(u.dir, "policy.toml")))
	u.request(true, "--webroot", u.webRoot("site.test", 0), "site.test")
	old := u.index("site.test")
	u.as(1, true, fmt.Sprintf(`lantern revoke draft --policy policy.toml --data "$DATA" --index %d --notice --out renew.decision`, old))
	u.as(1, true, `lantern amend draft --policy policy.toml --remove 1 --out evict.amendment`)
	for operator := 1; operator <= 5; operator++ {
		u.as(operator, true, `lantern revoke sign --policy policy.toml --key "$KEY" renew.decision`)
		u.as(operator+1, true, `lantern amend sign --policy policy.toml --key "$KEY" evict.amendment`)
	}
	lab.Operator(7).Kill() // It hears of the notice only when nobody can check it.
	u.as(2, true, `lantern revoke submit --policy policy.toml renew.decision; lantern amend submit --policy policy.toml evict.amendment`)
	u.awaitWindows(2, 3)
	lab.Operator(2).Kill()
	u.check(lab.Operator(2).Start())
	u.check(lab.Operator(7).Start())
	u.awaitWindows(2, 1)
	u.awaitNotice(7)

	const show = `lantern revoke show --policy policy.toml --data "$DATA" renew.decision`
	u.want(u.as(3, true, show), " site.test\n", "0 of their 1 sites")
	out, err := u.command("renew", "--timeout", "1m", "site.test").CombinedOutput()
	if u.check(err); u.index("site.test") == old {
		t.Fatalf("lantern renew does not obey the notice:\n%s", out)
	}
	u.awaitWindows(3, 1)
	u.want(u.as(3, true, show), "site.test (renewed)", "1 of their 1 sites")
}
