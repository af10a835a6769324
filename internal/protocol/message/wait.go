package message

import (
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/wire"
)

// A Wait is an operator's note of how much of its budget for waiting it had spent at a batch's close.
type Wait struct {
	Batch uint64
	Spent time.Duration
	At    int64 // in Unix seconds
}

func (w Wait) Marshal() []byte {
	var out wire.Writer
	out.U64(w.Batch)
	out.U64(uint64(w.Spent))
	out.U64(uint64(w.At))
	return out
}

// ParseWait decodes a Wait that has been framed.
func ParseWait(raw []byte) (Wait, error) {
	_, body, err := Split(raw)
	if err != nil {
		return Wait{}, err
	}
	r := wire.NewReader(body)
	w := Wait{r.Batch(), time.Duration(r.U64()), int64(r.U64())}
	if err := r.Done(); err != nil {
		return Wait{}, fmt.Errorf("note of a wait: %w", err)
	}
	return w, nil
}
