package resolver

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/miekg/dns"
)

// A truncated answer is mostly in the resolver's cache, and comes over TCP at once. But a name's
// owner can make it take until the deadline. So some connections are only for brief tries.
const (
	// maxTCPQueries of each kind bound open files when every answer is truncated.
	maxTCPQueries = 128
	briefTry      = 250 * time.Millisecond
)

// ErrBusy means that other names kept a lookup from having its time.
var ErrBusy = errors.New("this operator has too many lookups over TCP")

// ErrNoTCP means that the resolver could not be asked for a large answer.
var ErrNoTCP = errors.New("this operator cannot reach its resolver by TCP")

func (s *Session) overTCP(q *query) ([]byte, error) {
	ctx, cancel := context.WithDeadline(s.ctx, s.deadline)
	defer cancel()
	c, began := s.client, time.Now()
	try := func(slots chan struct{}, by time.Time) ([]byte, error) {
		defer func() { <-slots }()
		return c.exchange(ctx, q, by)
	}
	select {
	case c.tcpSlots <- struct{}{}:
		return try(c.tcpSlots, s.deadline)
	default:
	}
	for brief := c.briefSlots; ; brief = nil {
		select {
		case brief <- struct{}{}:
			if packet, err := try(brief, time.Now().Add(briefTry)); err == nil {
				return packet, nil
			}
		case c.tcpSlots <- struct{}{}:
			late := time.Since(began) > time.Until(s.deadline)
			packet, err := try(c.tcpSlots, s.deadline)
			if err != nil && late {
				err = ErrBusy
			}
			return packet, err
		case <-ctx.Done():
			return nil, ErrBusy
		}
	}
}

func (c *Client) exchange(ctx context.Context, q *query, by time.Time) ([]byte, error) {
	ctx, cancel := context.WithDeadline(ctx, by)
	defer cancel()
	conn, err := c.dialTCP(ctx, c.server, by)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNoTCP, err)
	}
	defer conn.Close()
	stream := dns.Conn{Conn: conn}
	if _, err := stream.Write(q.packet); err != nil {
		return nil, err
	}
	packet, err := stream.ReadMsgHeader(nil)
	if err != nil {
		return nil, err
	}
	if id, question, ok := splitReply(packet); !ok || id != q.id || !bytes.Equal(question, q.question()) {
		return nil, errors.New("the reply is to another question")
	}
	return packet, nil
}
