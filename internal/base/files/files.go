// Package files shares out a process's open files, so that strangers cannot take those
// that its disk and its peers need.
//
// A listener and the checks of sites each have a share. The two overlap, since both are
// seldom full, and one check may open several connections. So each also stops short of the
// limit: first the listener, whose clients can wait in the kernel's queue, and then the checks.
// What they leave is shared out with no overlap: to the admin listener, to the handshakes at
// the peers' and the workers' ports, and to the disk and the connections of known peers.
package files

import (
	"errors"
	"syscall"
)

// A Limit is how many files a process may have open.
type Limit int

// Unlimited is a limit that no process comes near.
const Unlimited Limit = 1 << 30

// OfProcess returns this process's limit.
func OfProcess() Limit {
	limit := syscall.Rlimit{Cur: uint64(Unlimited)}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only for a resource that does not exist
	return Limit(min(limit.Cur, uint64(Unlimited)))
}

// ForListener returns how many connections a listener may have.
func (l Limit) ForListener() int { return int(l) / 5 * 3 }

// ForSites returns how many checks may be talking to sites.
func (l Limit) ForSites() int { return int(l) / 20 * 9 }

// ForAdmin returns how many connections the admin listener may have, however many files are open.
func (l Limit) ForAdmin() int { return max(int(l)/200, 4) }

// ForHandshakes returns how many connections at the peers' port, and how many at the workers',
// may have yet to show who they are. The least lets six peers make all of theirs at once.
func (l Limit) ForHandshakes() int { return min(max(int(l)/100, 24), 512) }

// forDisk returns how many files are kept for the disk and for known peers.
func (l Limit) forDisk() int { return max(int(l)/40, 64) }

// shared returns how many files listeners and checks may have between them.
func (l Limit) shared() int { return int(l) - l.ForAdmin() - 2*l.ForHandshakes() - l.forDisk() }

// Tight reports whether a listener should keep no connection that it can do without.
func (l Limit) Tight() bool { return lowestFree() >= l.shared()-int(l)/20*3 }

// MayAccept reports whether a listener may take another connection just now.
func (l Limit) MayAccept() bool { return lowestFree() < l.shared()-int(l)/20 }

// MayVisit reports whether a check may keep the file descriptor that it has just been given.
func (l Limit) MayVisit(fd int) bool { return fd < l.shared() }

// lowestFree returns the descriptor that the next file would get. All below it are in use.
func lowestFree() int {
	fd, err := syscall.Dup(syscall.Stderr)
	if Exhausted(err) {
		return int(Unlimited)
	} else if err == nil {
		_ = syscall.Close(fd) // it is only a copy
	}
	return fd
}

// Exhausted reports whether an error says only that no file can be opened just now.
func Exhausted(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}
