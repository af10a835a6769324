package operator

import (
	"net/http"
	"time"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/internal/acme/runner"
	"github.com/lantern-trust/lantern/internal/operator/peer"
	"github.com/lantern-trust/lantern/internal/protocol/message"
	"github.com/lantern-trust/lantern/internal/storage/disk"
	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/internal/validate"
	"github.com/lantern-trust/lantern/window"
)

// Parts lets a caller stand between an operator and its surroundings. The zero
// value changes nothing, and is what the lantern command uses.
type Parts struct {
	Now        func() time.Time
	Keyring    func(message.Keyring) message.Keyring
	Disk       disk.Disk
	Space      func(dir string) (free, size uint64, err error)
	Validator  func(Validator) Validator
	Challenges func(runner.Validator) runner.Validator
	Link       func(Link) Link
	Inbox      func(peer.Handler) peer.Handler
	Log        func(Log) Log
	Public     func(http.Handler) http.Handler
}

// A Validator gives verdicts.
type Validator interface {
	Submit(validate.Job)
}

// A Link carries every message to a peer.
type Link interface {
	Send(to int, c peer.Class, msg []byte)
	SendLazy(to int, load func() []byte)
}

// A Log takes the batches and windows that the operator computes.
type Log interface {
	Stage(*window.Window, []bundle.Bundle) error
	Publish(*window.Signed) error
}

// parts are the surroundings, wrapped.
type parts struct {
	now       func() time.Time
	keys      message.Keyring
	wal       wal.FS
	validator Validator
	link      Link
	inbox     peer.Handler
	log       Log
	public    http.Handler
}

func (o *Operator) assemble(with Parts, keys message.Keyring) parts {
	if with.Now == nil {
		with.Now = time.Now
	}
	return parts{
		now:       with.Now,
		keys:      wrap(with.Keyring, keys),
		wal:       wal.DirOn(with.Disk, o.dir.WAL),
		validator: wrap[Validator](with.Validator, o.judge),
		link:      wrap[Link](with.Link, o.network),
		inbox:     wrap[peer.Handler](with.Inbox, inbox{o}),
		log:       wrap[Log](with.Log, o.store),
		public:    wrap(with.Public, o.publicHandler(with.Now)),
	}
}

func wrap[T any](wrapper func(T) T, part T) T {
	if wrapper == nil {
		return part
	}
	return wrapper(part)
}
