package serve

import (
	"net"
	"testing"
)

func TestSocketUnitMustAgreeWithTheConfiguration(t *testing.T) {
	everywhere := &net.TCPAddr{IP: net.IPv6unspecified, Port: 443}
	for configured, agrees := range map[string]bool{":443": true, "0.0.0.0:443": true, ":8443": false, "127.0.0.1:443": false} {
		if err := sameAddress(everywhere, configured); (err == nil) != agrees {
			t.Errorf("%s: got %v", configured, err)
		}
	}
}
