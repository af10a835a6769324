//go:build drill

package drill

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lantern-trust/lantern/internal/lab/knownbug"
	"github.com/lantern-trust/lantern/internal/lab/labtest"
)

// newApache returns a server that has what Debian's own configuration supplies, and is not started.
func newApache(o *owner, recipe string, modules ...string) *server {
	s := newServer(o, recipe)
	for _, name := range append(modules, "mpm_event", "authz_core", "alias", "dir", "ssl") {
		s.head += fmt.Sprintf("LoadModule %[1]s_module /usr/lib/apache2/modules/mod_%[1]s.so\n", name)
	}
	if os.Geteuid() == 0 { // Its children will not run as root.
		s.head += "User nobody\nGroup nogroup\n"
		check(o.T, os.Chmod(filepath.Dir(o.dir), 0o755))
		check(o.T, os.Chmod(o.path("www/index.html"), 0o644))
	}
	s.head += fmt.Sprintf("ServerRoot %s\nDefaultRuntimeDir .\nPidFile apache.pid\nErrorLog apache.log\nServerName localhost\nListen %s\nListen %s\n",
		o.dir, s.address(), s.https)
	o.Cleanup(func() {
		log, _ := os.ReadFile(o.path("apache.log"))
		o.Logf("%s", log)
	})
	return s
}

func (s *server) startApache(config string) {
	s.reload = fmt.Sprint("kill -USR1 ", s.start("apache2", "-f", config, "-DFOREGROUND"))
	s.awaitLog("resuming normal operations", 1) // It listens before it has read the file for the last time.
}

func apache(o *owner) *server {
	s := newApache(o, "apache.conf")
	s.startApache(s.configure(false))
	return s
}

// newManagedApache returns a server with mod_md that is not started, and the recipe's edits for its door.
func newManagedApache(o *owner) (s *server, door []string) {
	s = newApache(o, "apache-md.conf", "md")
	_, httpsPort, _ := net.SplitHostPort(s.https)
	root := s.path("root.pem")
	check(o.T, os.WriteFile(root, must(os.ReadFile(o.lab.TLSRoot)), 0o644))
	s.head += fmt.Sprintf("MDStoreDir md\nMDCheckInterval 1s\nMDPortMap 80:%s 443:%s\nMDCACertificateFile %s\nLogLevel warn md:info\n", s.port, httpsPort, root)
	s.pair = s.path("site/server.pem")
	return s, []string{recipesDirectory, s.directory}
}

// managedApache returns a server whose mod_md has its first certificate, the recipe's edits for its door, and that certificate's file.
func managedApache(t *testing.T) (s *server, door []string, chain string) {
	lab := startLab(t, labtest.Options{TLS: true, Scenario: consortium(3 * time.Second)})
	s, door = newManagedApache(newOwner(t, lab, 1, "managed.test"))
	s.startApache(s.configure(false, door...))
	s.activate(1)
	return s, door, s.path("md/domains", s.name, "pubcert.pem")
}

// OpenSSL 3.0 rates a signature algorithm that it does not know at no bits, and the draft fixes the algorithm.
func TestKnownBugApacheExitsWithoutItsRecipe(t *testing.T) {
	t.Parallel()
	s, door, chain := managedApache(t)
	s.install(chain, "privkey.pem")
	s.awaitLog("resuming normal operations", 2)
	before := len(must(os.ReadFile(s.path("apache.log"))))
	s.configure(true, append(door, ":@SECLEVEL=0", "")...)
	s.run("sh", "-c", s.reload)
	var failure error
	s.eventually(func() error {
		log := string(must(os.ReadFile(s.path("apache.log")))[before:])
		if strings.Contains(log, "ca md too weak") {
			failure = errors.New(log)
		} else if !strings.Contains(log, "resuming normal operations") {
			return errors.New("it has not read its files again")
		}
		return nil
	})
	knownbug.Shows(t, failure)
}

// TestApacheOrdersAndServesTheWorkingCertificate follows mod_md's recipe in docs/owners/acme.md.
func TestApacheOrdersAndServesTheWorkingCertificate(t *testing.T) {
	t.Parallel()
	s, door, chain := managedApache(t)
	moveOn := s.install(chain, "privkey.pem")
	first := s.verify(chain, s.name)

	// With this window the certificate is due within seconds.
	s.configure(true, append(door, "MDRenewWindow 50%", "MDRenewWindow 99%")...)
	s.run("sh", "-c", s.reload)
	s.visit(s.pair)
	s.awaitLog(staged, 2)
	s.configure(true, door...)
	s.activate(2)
	if second := s.verify(chain, s.name); second.Index <= first.Index {
		t.Errorf("entry %d was renewed as entry %d", first.Index, second.Index)
	}
	s.visit(s.pair) // which is still the first
	moveOn()
}

// mod_md's messages for a certificate that it has got, and for one that it has moved into its store.
const staged, activated = "AH10059", "AH10068"

// activate reloads Apache once mod_md has got its nth certificate.
func (s *server) activate(n int) {
	s.awaitLog(staged, n)
	s.run("sh", "-c", s.reload)
	s.awaitLog(activated, n)
}

func (s *server) awaitLog(code string, times int) {
	s.Helper()
	s.eventually(func() error {
		log, err := os.ReadFile(s.path("apache.log"))
		if seen := strings.Count(string(log), code); err == nil && seen < times {
			err = fmt.Errorf("the log has %s %d times, and not %d", code, seen, times)
		}
		return err
	})
}
