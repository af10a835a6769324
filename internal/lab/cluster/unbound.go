package cluster

import (
	"fmt"
	"net/netip"
	"os/exec"
	"path/filepath"
)

// firstResolverPort is that of operator 1's unbound, less one. The sites then have
// port 53, so there is only one such lab on a machine.
const firstResolverPort = 5300

// Unbound gives each operator a real resolver.
type Unbound struct {
	Config string                        // a file such as deploy/unbound.conf
	Root   func(operator int) netip.Addr // where it finds the root zone
}

// labSettings follow the given ones. They let unbound run in the foreground, and
// resolve from the lab's root, which is not signed, in place of the internet's.
const labSettings = `include: %q
server:
    port: %d
    username: ""
    chroot: ""
    directory: %q
    pidfile: ""
    use-syslog: no
    do-ip6: no
    do-not-query-localhost: no
    outgoing-interface: 127.0.0.1
    local-zone: "test." nodefault
stub-zone:
    name: "."
    stub-addr: %v
`

// addResolver prepares an operator's unbound, and returns its address.
func (c *Cluster) addResolver(n *Node) (address string, err error) {
	program, err := exec.LookPath("unbound")
	if err != nil {
		return "", err
	}
	given, err := filepath.Abs(c.options.Unbound.Config)
	if err != nil {
		return "", err
	}
	dir, port := filepath.Dir(n.Config), firstResolverPort+100*n.Worker+n.Number
	path := filepath.Join(dir, "unbound.conf")
	n.resolver = &Node{
		Name: n.Name + "'s unbound", Log: filepath.Join(dir, "unbound.log"), Command: []string{program, "-d", "-c", path},
		cluster: c, local: true,
	}
	text := fmt.Appendf(nil, labSettings, given, port, dir, c.options.Unbound.Root(n.Number))
	return fmt.Sprint("127.0.0.1:", port), ReplaceFile(path, text)
}

// resolvers returns the real resolvers on this machine.
func (c *Cluster) resolvers() (nodes []*Node) {
	for _, n := range c.accountable() {
		if n.resolver != nil {
			nodes = append(nodes, n.resolver)
		}
	}
	return nodes
}
