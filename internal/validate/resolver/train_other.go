//go:build !linux

package resolver

import (
	"errors"
	"net"
)

func takesTrains(*net.UDPConn) bool { return false }

func writeTrain(*net.UDPConn, [][]byte) error { return errors.ErrUnsupported }
