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
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		// This comes before the certificate is chosen, or a ticket could vouch for one that has gone since.
		own, stock := config.Clone(), s.stock(hello.ServerName)
		own.WrapSession = func(conn tls.ConnectionState, session *tls.SessionState) ([]byte, error) {
			session.Extra = [][]byte{stock}
			return config.EncryptTicket(conn, session)
		}
		own.UnwrapSession = func(ticket []byte, conn tls.ConnectionState) (*tls.SessionState, error) {
			session, err := config.DecryptTicket(ticket, conn)
			if session == nil || len(session.Extra) != 1 || !bytes.Equal(session.Extra[0], stock) {
				return nil, err
			}
			return session, nil
		}
		return own, nil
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
