package account

import (
	"bytes"
	"fmt"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/ending"
	"github.com/lantern-trust/lantern/internal/protocol/wire"
)

// A Cursor is a place in a feed: the number of a change, and the life of the
// operator that made it. An operator that is back from an old disk uses the numbers
// again, but in another life.
type Cursor struct{ Change, Life uint64 }

const (
	// PageRecords is the most records that are read from a feed at a time.
	PageRecords = 256
	// A [Page] takes further reads while it has under pageBytes. One comes in each round trip, so a feed can be copied at
	// about 4,000 records a second.
	pageReads, pageBytes = 4, 1 << 20
)

// A Message goes from one operator to another.
type Message interface{ Write(*wire.Writer) }

// An Offer asks a peer to keep a record. With only an ID in it, it is a question.
type Offer struct {
	Ticket Ticket
	Record Record
}

// Kept answers an Offer with the record as the peer now has it on disk. If that is just what was
// offered, it is left out: the door that reads these is the busiest operator in a burst.
type Kept Offer

// A Question asks for a peer's [Stance] on a key.
type Question struct{ ID string }

// A Reply answers a Question.
type Reply struct {
	ID     string
	Stance Stance
}

// A Pull asks for what follows a place in a feed.
type Pull struct {
	Life  uint64 // of the operator that asks, so that no old answer counts
	After Cursor
	Sent  time.Duration // since that life began
}

// A Page answers a Pull. It ends the feed, unless its last read had [PageRecords].
type Page struct {
	Pull
	Records []Record
	Next    Cursor
	// Importing and Clock are those of the sender's [Machine]. The clock is in Unix seconds.
	Importing bool
	Clock     int64
}

const (
	kindOffer = 1 + iota
	kindKept
	kindPull
	kindPage
	kindQuestion
	kindReply
	kindKeptAsOffered
)

func (o Offer) Write(w *wire.Writer) { o.write(w, kindOffer) }
func (p Pull) Write(w *wire.Writer)  { p.write(w, kindPull) }

func (k Kept) Write(w *wire.Writer) {
	if k.Record.ID != "" {
		Offer(k).write(w, kindKept)
		return
	}
	w.U8(kindKeptAsOffered)
	w.U64(uint64(k.Ticket))
}

// answer returns what a peer says that now has a record.
func (o Offer) answer(has Record) Kept {
	var offered, kept wire.Writer
	o.Record.Write(&offered)
	if has.Write(&kept); bytes.Equal(offered, kept) {
		has = Record{}
	}
	return Kept{o.Ticket, has}
}

func (q Question) Write(w *wire.Writer) {
	w.U8(kindQuestion)
	w.Raw([]byte(q.ID))
}

func (r Reply) Write(w *wire.Writer) {
	w.U8(kindReply)
	w.Raw([]byte(r.ID))
	w.U8(int(r.Stance.Kind))
	w.Bytes([]byte(r.Stance.Next))
}

func (p Page) Write(w *wire.Writer) {
	p.write(w, kindPage)
	w.U64(p.Next.Change)
	w.U64(p.Next.Life)
	w.Bool(p.Importing)
	w.U64(uint64(p.Clock))
	w.U32(len(p.Records))
	for _, r := range p.Records {
		r.Write(w)
	}
}

func (o Offer) write(w *wire.Writer, kind int) {
	w.U8(kind)
	w.U64(uint64(o.Ticket))
	o.Record.Write(w)
}

func (p Pull) write(w *wire.Writer, kind int) {
	w.U8(kind)
	w.U64(p.Life)
	w.U64(p.After.Change)
	w.U64(p.After.Life)
	w.U64(uint64(p.Sent))
}

// Parse decodes messages that were written one after another.
func Parse(packet []byte) ([]Message, error) {
	var messages []Message
	r := wire.NewReader(packet)
	for r.More() {
		switch kind := r.U8(); kind {
		case kindOffer:
			messages = append(messages, Offer{Ticket(r.U64()), ReadRecord(r)})
		case kindKept:
			messages = append(messages, Kept{Ticket(r.U64()), ReadRecord(r)})
		case kindKeptAsOffered:
			messages = append(messages, Kept{Ticket: Ticket(r.U64())})
		case kindQuestion:
			messages = append(messages, Question{readID(r)})
		case kindReply:
			reply := Reply{readID(r), Stance{StanceKind(r.U8()), string(readField(r, ending.IDSize))}}
			if reply.Stance.Kind >= stanceKinds {
				r.Fail("unknown stance %d", reply.Stance.Kind)
			}
			messages = append(messages, reply)
		case kindPull:
			messages = append(messages, readPull(r))
		case kindPage:
			page := Page{Pull: readPull(r), Next: Cursor{r.U64(), r.U64()}, Importing: r.Bool(), Clock: int64(r.U64())}
			for range r.Count(pageReads * PageRecords) {
				page.Records = append(page.Records, ReadRecord(r))
			}
			messages = append(messages, page)
		default:
			r.Fail("unknown kind %d", kind)
		}
	}
	if err := r.Done(); err != nil {
		return nil, fmt.Errorf("a message about accounts: %w", err)
	}
	return messages, nil
}

func readPull(r *wire.Reader) Pull {
	return Pull{r.U64(), Cursor{r.U64(), r.U64()}, time.Duration(r.U64())}
}
