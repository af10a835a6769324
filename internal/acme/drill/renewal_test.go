//go:build drill

package drill

import (
	"encoding/pem"
	"os"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/labtest"
	"github.com/lantern-trust/lantern/mtc"
)

// Certificates last for 42 s here, so the middle seventh is from 18 s to 24 s.
func TestLegoRenewsWhenItIsTold(t *testing.T) {
	t.Parallel()
	lab := startLab(t, labtest.Options{TLS: true, Scenario: consortium(2*time.Second) + "window = 21"})
	o := newOwner(t, lab, 1, "renewal.test")
	o.run(o.build("lego"), "-directory", o.directory, "-name", o.name, "-host", o.host, "-port", o.port)

	block, _ := pem.Decode(must(os.ReadFile(o.path("first.pem"))))
	first, second := must(mtc.ParseCertificate(block.Bytes)), o.verify(o.path("second.pem"), o.name)
	if age := second.NotBefore.Sub(first.NotBefore); age < 18*time.Second || second.NotBefore.After(first.NotAfter) {
		t.Errorf("a certificate that lasts for 42 s was renewed after %v", age)
	}
}
