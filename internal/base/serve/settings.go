package serve

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"strconv"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// CheckAddress reports why a setting is not a host and port.
func CheckAddress(address string) error {
	_, port, _ := net.SplitHostPort(address)
	if _, err := strconv.ParseUint(port, 10, 16); err != nil {
		return fmt.Errorf(`%q is not a host and port, such as "192.0.2.1:7000" or ":7000"`, address)
	}
	return nil
}

// CheckShared reports why a server with the first address cannot have the others as its SharedAddresses.
func CheckShared(public string, shared []string) error {
	host, port, _ := net.SplitHostPort(public)
	for _, address := range shared {
		if err := CheckAddress(address); err != nil {
			return err
		}
		switch itsHost, itsPort, _ := net.SplitHostPort(address); {
		case public == "":
			return errors.New("it needs listen.public")
		case itsPort == port && port != "0" && (host == itsHost || isEveryHost(host) || isEveryHost(itsHost)):
			return fmt.Errorf("%q overlaps with listen.public, %q: give each an IP address of its own", address, public)
		}
	}
	return nil
}

func isEveryHost(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

// PublicMemory returns a public listener's budget in bytes, given its setting. The default
// follows the cores, since each order that they can serve keeps a connection for some seconds.
func PublicMemory(mib int) int64 {
	return int64(cmp.Or(mib, min(max(96*pace.Cores(), 512), 1536))) << 20
}

// CheckMemory reports why a setting is neither a budget in MiB, nor zero for the default.
func CheckMemory(mib int) error {
	if mib != 0 && (mib < 32 || mib > 1<<20) {
		return fmt.Errorf("%d is not from 32 to %d", mib, 1<<20)
	}
	return nil
}
