// Package files shares out a process's open files, so that strangers cannot take those
// that its disk and its peers need.
//
// A listener and the checks of sites each have a share. The two overlap, since both are
// seldom full, and one check may open several connections. So each also stops short of the
// limit: first the listener, whose clients can wait in the kernel's queue, and then the checks.
package files

import (
	"errors"
	"syscall"
)

// A Limit is how many files a process may have open.
type Limit int

// OfProcess returns this process's limit.
func OfProcess() Limit {
	limit := syscall.Rlimit{Cur: 1 << 30}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for a resource that does not exist
	return Limit(min(limit.Cur, 1<<30))
}

// ForListener returns how many connections a listener may have.
func (l Limit) ForListener() int { return int(l) / 5 * 3 }

// ForSites returns how many checks may be talking to sites.
func (l Limit) ForSites() int { return int(l) / 20 * 9 }

// Tight reports whether a listener should keep no connection that it can do without.
func (l Limit) Tight() bool { return lowestFree() >= int(l)/20*16 }

// MayAccept reports whether a listener may take another connection just now.
func (l Limit) MayAccept() bool { return lowestFree() < int(l)/20*18 }

// MayVisit reports whether a check may keep the file descriptor that it has just been given.
func (l Limit) MayVisit(fd int) bool { return fd < int(l)/20*19 }

// lowestFree returns the descriptor that the next file would get. All below it are in use.
func lowestFree() int {
	fd, err := syscall.Dup(syscall.Stderr)
	if Exhausted(err) {
		return 1 << 30
	} else if err == nil {
		_ = syscall.Close(fd) // it is only a copy
	}
	return fd
}

// Exhausted reports whether an error says only that no file can be opened just now.
func Exhausted(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}
