package mtctls

import (
	"bytes"
	"crypto/sha256"
	"crypto/tls"
	"strconv"
)

// TLSConfig returns a server's configuration that takes its certificates from s. It resumes a session
// only while the site's certificates are as they were, since a client may check the old one again.
func (s *Selector) TLSConfig() *tls.Config {
	config := &tls.Config{GetCertificate: s.GetCertificate}
	config.WrapSession = func(conn tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
		session.Extra = [][]byte{s.stock(conn.ServerName)}
		return config.EncryptTicket(conn, session)
	}
	config.UnwrapSession = func(ticket []byte, conn tls.ConnectionState) (*tls.SessionState, error) {
		session, err := config.DecryptTicket(ticket, conn)
		if session == nil || len(session.Extra) != 1 || !bytes.Equal(session.Extra[0], s.stock(conn.ServerName)) {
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
