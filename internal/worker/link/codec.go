package link

import (
	"bytes"

	"connectrpc.com/connect"
)

// A message is a sequence of CBOR items (RFC 8742).
type message []byte

// codec passes messages through.
type codec struct{}

func (codec) Name() string { return "cbor-seq" }

func (codec) Marshal(m any) ([]byte, error) { return bytes.Clone(*m.(*message)), nil }

// MarshalAppend lets Connect copy a message to a buffer of its own, so that the message can be used again.
func (codec) MarshalAppend(b []byte, m any) ([]byte, error) { return append(b, *m.(*message)...), nil }

func (codec) Unmarshal(b []byte, m any) error {
	*m.(*message) = append(*m.(*message), b...) // b goes back to a pool
	return nil
}

func options() connect.Option {
	return connect.WithOptions(connect.WithCodec(codec{}), connect.WithReadMaxBytes(fullMessage+MaxItem))
}
