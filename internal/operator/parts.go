package operator

import (
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/operator/slicedriver"
	"github.com/lantern-trust/lantern/internal/storage/datadir"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/validate"
)

// Parts lets a caller stand between an operator and its surroundings. The zero
// value changes nothing, and is what the lantern command uses.
type Parts struct {
	Now        func() time.Time
	Disk       disk.Disk
	Space      func(dir string) (free, size uint64, err error)
	Validator  func(Validator) Validator
	Challenges func(runner.Validator) runner.Validator
	Link       func(Link) Link
	Inbox      func(peer.Handler) peer.Handler
	Log        func(slicedriver.Log) slicedriver.Log
	Public     func(http.Handler) http.Handler
}

// A Validator gives verdicts.
type Validator interface {
	Submit(validate.Job)
}

// A Link carries each of the slicer's messages to a peer.
type Link interface {
	Send(to int, c peer.Class, msg []byte)
	SendLazy(to int, load func() []byte)
}

func (p Parts) orDefaults() Parts {
	if p.Now == nil {
		p.Now = time.Now
	}
	if p.Space == nil {
		p.Space = datadir.Space
	}
	return p
}

func wrap[T any](wrapper func(T) T, part T) T {
	if wrapper == nil {
		return part
	}
	return wrapper(part)
}
