package sim

import (
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/storage/wal"
	"github.com/lantern-trust/lantern/mtc"
)

// rotFrom spares a file's header, where one bad mark is rightly no damage.
const rotFrom = 40

// rot spoils a byte of a file that is no longer written, and mostly restarts the
// operator. It does not count as faulty for that: unless it stops, it must keep
// every promise.
func (p *process) rot(down time.Duration) {
	r, files := p.run, p.disk.Snapshot()
	var finished []string
	newest := ""
	for _, name := range slices.Sorted(maps.Keys(files)) {
		if strings.HasSuffix(name, "-000000000000.wal") {
			name, newest = newest, name
		}
		if strings.HasSuffix(name, ".wal") {
			finished = append(finished, name)
		}
	}
	if len(finished) == 0 {
		return
	}
	name := pick(r, finished...)
	p.disk.Rot(name, int64(rotFrom+r.rand.IntN(len(files[name])-rotFrom)))
	if !r.oneIn(4) {
		p.stop(down)
	}
}

// reading runs a read of the disk. If that meets the bad byte it must say so.
func (p *process) reading(what string, read func() error) {
	before := p.disk.RottenReads()
	err := read()
	if p.disk.RottenReads() == before {
		return
	}
	if p.metRot = true; !errors.Is(err, wal.ErrDamaged) {
		p.run.violate("damage", "operator %d read a damaged byte, and %s gave: %v", p.number, what, err)
	}
	p.run.Counts["damage met by "+what]++
}

func (l *life) read(name mtc.Hash) (data []byte, err error) {
	l.reading("a read", func() error {
		data, err = l.wal.Read(name)
		return err
	})
	return data, err
}

// replaceRotten follows the runbook for an operator that has stopped on damage.
// If the limit of f allows no empty disk, it gets a sound copy of its own.
func (p *process) replaceRotten() {
	p.disk.Rot("", 0)
	p.metRot = false
	p.stop(time.Second)
	p.wipe(time.Second)
}
