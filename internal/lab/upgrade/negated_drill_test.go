//go:build drill

package upgrade

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"errors"
	"math/big"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lantern-trust/lantern/internal/base/userfile"
)

// revokeANegatedKey has the release list one point of a key. A watch with no keys sees only hashes, as Chromium's profile does.
func (b builds) revokeANegatedKey(t *testing.T) {
	c := b.found(t, `consortium = { operators = 4, period = "4s", lifetime = 48, mirrors = 0 }`)
	o, sites := c.newOwner(), t.TempDir()
	for name, d := range map[string]*big.Int{"listed.own.test": big.NewInt(12345), "negated.own.test": big.NewInt(-12345)} {
		key, err := ecdsa.ParseRawPrivateKey(elliptic.P256(), d.Mod(d, elliptic.P256().Params().N).FillBytes(make([]byte, 32)))
		check(t, err)
		text, err := userfile.EncodePrivateKey(key)
		site := filepath.Join(sites, name)
		check(t, errors.Join(err, os.WriteFile(site+".key", text, 0o600)))
		c.run(b.release, "", "request", "--policy", c.PolicyPath, "--key", site+".key", "--webroot", o.root, "--out", site, name)
	}
	c.run(b.release, "", "revoke", "--policy", c.PolicyPath, "--compromised", "--key", filepath.Join(sites, "listed.own.test.key"), filepath.Join(sites, "listed.own.test", "cert.pem"))
	marked := func() error {
		if output, _ := c.try(b.current, "watch", "--policy", c.PolicyPath, "negated.own.test"); !strings.Contains(output, "revoked in batch") {
			return errors.New(output)
		}
		return nil
	}
	if marked() == nil {
		t.Fatal("the release has listed both points")
	}
	c.cutBetweenCloses(c.Operators, func() {})
	c.install(b.current)
	c.start(c.Operators...)
	c.await(marked)
}
