//go:build !linux

package sites

import (
	"context"
	"errors"
	"net"
)

// listenAllLoopback fails: only Linux answers on all of 127.0.0.0/8.
func listenAllLoopback(context.Context, int) (net.Listener, error) {
	return nil, errors.ErrUnsupported
}
