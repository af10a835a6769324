//go:build drill

package drill

import (
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/miekg/dns"

	"github.com/lantern-trust/lantern/internal/lab/machine"
	"github.com/lantern-trust/lantern/internal/lab/process"
	"github.com/lantern-trust/lantern/policy"
)

// These are as in the recipe.
const (
	dnsRecipe  = "../../../deploy/gdnsd"
	sharedName = "acme.example"
	nameServer = 53 // the last number of its addresses
)

// addressesOf returns the IPv4 and the IPv6 address that the recipe gives an operator, or its name server.
func addressesOf(number int) [2]netip.Addr {
	return [2]netip.Addr{netip.MustParseAddr(fmt.Sprint("192.0.2.", number)), netip.MustParseAddr(fmt.Sprint("2001:db8::", number))}
}

// inOwnNetwork runs a test in a process that has its own mounts and network. That has nothing but the
// recipe's addresses, on loopback, and its programs ask the resolver at 127.0.0.1.
func inOwnNetwork(t *testing.T, test func()) {
	const inside = "LANTERN_DRILL_NAMESPACE"
	if os.Getenv(inside) != "" {
		test()
		return
	}
	if err := exec.Command("unshare", "--net", "--mount", "true").Run(); err != nil {
		machine.Lacks(t, "namespaces of its own: %v", err)
	}
	script := `ip link set lo up; echo nameserver 127.0.0.1 >"$0"; chmod 644 "$0"; mount --bind "$0" /etc/resolv.conf` + "\n"
	for _, number := range []int{1, 2, 3, 4, 5, 6, 7, nameServer} {
		a := addressesOf(number)
		script += fmt.Sprintf("ip address add %v dev lo; ip address add %v dev lo nodad\n", a[0], a[1])
	}
	cmd := exec.Command("unshare", "--net", "--mount", "sh", "-ec", script+`exec "$@"`, t.TempDir()+"/resolv.conf",
		os.Args[0], "-test.run=^"+t.Name()+"$", fmt.Sprint("-test.short=", testing.Short()), fmt.Sprint("-test.v=", testing.Verbose()))
	cmd.Env, cmd.Stdout, cmd.Stderr = append(os.Environ(), inside+"=1"), t.Output(), t.Output()
	check(t, must(process.Start(cmd, nil)).Wait())
}

// serveName runs the recipe in gdnsd, with only its folders changed, behind a resolver that caches its answers.
func (o *owner) serveName() {
	check(o.T, os.CopyFS(o.path("gdnsd"), os.DirFS(dnsRecipe)))
	folders := fmt.Sprintf("options => {\nrun_dir => %q\nstate_dir => %q\n", o.path("run"), o.path("state"))
	o.write("gdnsd/config", strings.Replace(string(must(os.ReadFile(o.path("gdnsd/config")))), "options => {\n", folders, 1))
	o.start("gdnsd", "-c", o.path("gdnsd"), "start")
	o.awaitPort(netip.AddrPortFrom(addressesOf(nameServer)[0], 53).String())
	o.start("unbound", "-d", "-c", o.write("unbound.conf", fmt.Sprintf(`server:
	interface: 127.0.0.1
	username: ""
	chroot: ""
	pidfile: ""
	use-syslog: no
	module-config: iterator
	local-zone: . refuse
	local-zone: %[1]s transparent
stub-zone:
	name: %[1]s
	stub-addr: %[2]v
`, sharedName, addressesOf(nameServer)[0])))
	o.awaitPort("127.0.0.1:53")
}

// lookUp returns the operators in one of gdnsd's answers, in their order.
func lookUp(kind uint16) (operators []int, err error) {
	answer, err := dns.Exchange(new(dns.Msg).SetQuestion(sharedName+".", kind), netip.AddrPortFrom(addressesOf(nameServer)[0], 53).String())
	if err != nil {
		return nil, err
	}
	for _, record := range answer.Answer {
		if record.Header().Ttl > 5 {
			return nil, fmt.Errorf("%v lasts too long", record)
		}
		address := must(netip.ParseAddr(dns.Field(record, 1))).As16()
		operators = append(operators, int(address[15]))
	}
	return operators, nil
}

// awaitAnswers waits until the name leads to just these operators. Each must come first in some IPv4 answer,
// and no IPv6 answer may have more than three.
func (o *owner) awaitAnswers(want policy.Set) {
	o.Helper()
	o.eventually(func() error {
		var first, overIPv6 policy.Set
		for range 200 {
			v4, err := lookUp(dns.TypeA)
			if err != nil || !slices.Equal(slices.Sorted(slices.Values(v4)), slices.Collect(want.All())) {
				return fmt.Errorf("the name's IPv4 addresses are those of %v (%v), want %v", v4, err, want) //nolint:errorlint // It may be nil.
			}
			v6, err := lookUp(dns.TypeAAAA)
			if err != nil || len(v6) == 0 || len(v6) > 3 {
				return fmt.Errorf("the name's IPv6 addresses are those of %v (%v)", v6, err) //nolint:errorlint // Likewise.
			}
			first, overIPv6 = first.With(v4[0]), overIPv6.With(v6[0])
		}
		if first != want || overIPv6 != want {
			return fmt.Errorf("%v came first over IPv4, and %v over IPv6, want %v", first, overIPv6, want)
		}
		return nil
	})
}

// tryLastAnswers has more operators hang, of the five that are up, until too few are left to be trusted with the name.
func (o *owner) tryLastAnswers() {
	hang := func(number int) { check(o.T, syscall.Kill(o.lab.Operator(number).PID(), syscall.SIGSTOP)) }
	hang(5)
	hang(4)
	o.awaitAnswers(policy.Set(0).With(1).With(2).With(3))
	hang(3)
	o.awaitAnswers(o.lab.Policy.Members())
}
