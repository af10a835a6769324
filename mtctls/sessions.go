package mtctls

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"strconv"
	"time"
)

// longHandshake is how long after a change a ticket may still be of a certificate from before it.
const longHandshake = 10 * time.Second

// TLSConfig returns a server's configuration that takes its certificates from s. It resumes a session
// only while the site's certificates are as they were, since a client may check the old one again.
// Its clones use its ticket keys.
func (s *Selector) TLSConfig() *tls.Config {
	config := &tls.Config{GetCertificate: s.GetCertificate}
	config.WrapSession = func(conn tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		session.Extra = [][]byte{s.stock(conn.ServerName), strconv.AppendInt(nil, s.now().Unix(), 10)}
		return config.EncryptTicket(conn, session)
	}
	config.UnwrapSession = func(ticket []byte, conn tls.ConnectionState) (*tls.SessionState, error) {
		session, err := config.DecryptTicket(ticket, conn)
		if session == nil || len(session.Extra) != 2 || !bytes.Equal(session.Extra[0], s.stock(conn.ServerName)) {
			return nil, err
		}
		made, err := strconv.ParseInt(string(session.Extra[1]), 10, 64)
		if _, both := s.holdersOf(conn.ServerName); made <= max(both[0].settled, both[1].settled) {
			return nil, err
		}
		return session, nil
	}
	return config
}

// stock returns a digest of which certificates a name has, and how they stand.
func (s *Selector) stock(name string) []byte {
	var text []byte
	for _, c := range s.named(name) {
		text = strconv.AppendBool(c.Leaf.SerialNumber.Append(text, 10), c.leaving || c.lastResort)
	}
	digest := sha256.Sum256(text)
	return digest[:]
}
