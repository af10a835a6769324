//go:build !linux

package guard

import "syscall"

// economize does nothing: its options are Linux's.
func economize(_, _ string, _ syscall.RawConn) error { return nil }
