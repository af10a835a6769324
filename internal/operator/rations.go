package operator

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/time/rate"

	"github.com/lantern-trust/lantern/internal/base/admin"
	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/protocol/ration"
	"github.com/lantern-trust/lantern/internal/storage/disk"
)

// rationsFile has the ledger. If it is lost, each front door can have one more burst.
const rationsFile = "rations"

const spacePause = time.Second

func (o *Operator) openRations() {
	o.space = &space{
		log: o.log, acme: o.dir.ACME,
		measure: func() (free, size uint64, err error) { return o.parts.Space(o.config.Data) },
	}
	saved, _ := os.ReadFile(filepath.Join(o.config.Data, rationsFile))
	o.rations = ration.Open(saved)
	o.metrics.MustRegister(admin.Collector(func(m admin.Metrics) {
		m.Gauge("disk_short", "1 while the disk is short, and 2 while only revocations are taken.", float64(o.space.shortage()))
		for door := range o.Newest().Members().All() {
			m.With("operator", strconv.Itoa(door)).
				Gauge("door_disk_left_bytes", "What a front door may still have stored here in this batch.", float64(o.rations.Left(door)))
		}
	}))
}

// shareDisk measures the disk, and shares out what is spare.
func (o *Operator) shareDisk() {
	o.space.look()
	p, spare := o.Newest(), o.space.Spare()
	open := p.OpenBatch(o.parts.Now())
	o.rations.Turn(p.At(open), open, spare)
	o.validator.LimitNotes(int64(spare))
}

// keepRations keeps the shares up to date, and the ledger on disk, until ctx ends.
func (o *Operator) keepRations(ctx context.Context) error {
	var saved []byte
	save := func() {
		// A ledger that cannot be written stands in memory, and the failing disk is reported elsewhere.
		if now := o.rations.Marshal(); !bytes.Equal(now, saved) && disk.Disk(nil).Replace(filepath.Join(o.config.Data, rationsFile), o.config.Data, 0o600, now) == nil {
			saved = now
		}
	}
	defer save()
	warnings := rate.Sometimes{Interval: o.policy.Period}
	for pace.For(ctx, spacePause) {
		o.shareDisk()
		var spent []int
		for door := range o.Newest().Members().All() {
			if o.rations.Left(door) <= 0 {
				spent = append(spent, door)
			}
		}
		if spent != nil {
			warnings.Do(func() {
				o.log.Warn("front doors have used their shares of this disk for the batch", "operators", spent)
			})
		}
		save()
	}
	return nil
}
