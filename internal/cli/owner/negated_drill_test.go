//go:build drill

package owner_test

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/internal/log/logtest"
)

func (u user) requestTwins() {
	for file, d := range map[string]*big.Int{"listed.key": big.NewInt(12345), "negated.key": big.NewInt(-12345)} {
		key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), d.Mod(d, elliptic.P256().Params().N).FillBytes(make([]byte, 32)))
		u.check(err)
		text, err := userfile.EncodePrivateKey(key)
		u.check(err)
		u.check(os.WriteFile(filepath.Join(u.dir, file), text, 0o600))
	}
	for _, name := range []string{"listed", "negated"} {
		u.request(true, "--key", name+".key", "--webroot", u.webRoot(name+".test", 0), name+".test")
	}
}

func TestAListedKeyTakesItsNegatedPointAlong(t *testing.T) {
	t.Parallel()
	lab := labtest.Start(t, labtest.Options{Scenario: oftenClosing})
	u := user{t, lab, t.TempDir()}
	u.requestTwins()
	u.revoke(true, "--compromised", "listed.test")
	u.refused("negated.test", "negated.test")
	for _, args := range [][]string{{"--key", "listed.key"}, {"--key", "negated.key"}, {}} {
		logtest.Eventually(t, fmt.Sprint("a watch marks it with ", args), func() bool {
			out, _ := u.command("watch", append(args, "negated.test")...).Output()
			return strings.Contains(string(out), "revoked in batch")
		})
	}
	logtest.Eventually(t, "an operator's page marks it", func() bool {
		response, err := http.Get(lab.Policy.Operators[0].URL + "/?q=negated.test")
		u.check(err)
		defer response.Body.Close()
		page, _ := io.ReadAll(response.Body)
		return strings.Contains(string(page), ">revoked<")
	})
	u.want(u.revoke(true, "--compromised", "listed.test"), "Nothing to do")
}
