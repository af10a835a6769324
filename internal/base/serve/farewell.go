package serve

import (
	"cmp"
	"errors"
	"net"
	"net/http"
	"os"
	"strings"
	"time"
)

// To close an idle connection races with its client's next call, and stock ACME clients repeat a
// POST only if it gets badNonce. So that answer goes ahead of the close. A client whose call is on its way
// takes it for the call's, and sends that again on a new connection. Any other drops it with the old one.
// Its status is a redirect to the call's own URL, whatever that was, which has a GET or a HEAD sent again too.

// headerNonce marks an answer to an ACME client.
const headerNonce = "Replay-Nonce"

// acme.sh tries again only if it finds the first words of the detail.
const unread = `{"type":"urn:ietf:params:acme:error:badNonce",` +
	`"detail":"JWS has an invalid anti-replay nonce: the connection was closed before the call arrived; send it again"}`

// SameURL is a Location that leads back to the call's own URL.
const SameURL = "#"

// farewellTime bounds a write that the socket's buffer nearly always takes at once.
const farewellTime = 250 * time.Millisecond

// dismiss ends a connection that has lost its room. Its goroutine finds out, and ends.
func (c *conn) dismiss() {
	if c.nonce.Load() == nil || c.inCall.Load() {
		_ = c.Conn.Close()
		return
	}
	c.dismissed.Store(true)
	_ = c.SetReadDeadline(time.Unix(1, 0)) // or it is closed
}

// part ends an idle connection, unless its next call comes first. Only its own goroutine can tell that, so
// this just ends its read. It needs the budget's lock.
func (c *conn) part() {
	if c.parting.Swap(true) { // before the look at the socket, so that a read which then returns sees it
		return
	}
	if c.isBlocked() {
		_ = c.SetReadDeadline(time.Unix(1, 0)) // or it is closed
	} else {
		c.parting.Store(false)
	}
}

// stay takes back [conn.part], since a call has come.
func (c *conn) stay() {
	c.budget.mu.Lock()
	defer c.budget.mu.Unlock()
	if c.parting.Swap(false) {
		_ = c.SetReadDeadline(time.Now().Add(idleTime)) // or it is closed
	}
}

// readOrPart reads, unless the wait for the next call is over. A call that it answers has not spent the last nonce.
func (s stream) readOrPart(b []byte) (n int, err error) {
	c := s.conn
	if c.inCall.Load() || !c.dismissed.Load() {
		// A call may begin during the read, which net/http then ends with a deadline.
		if n, err = s.Conn.Read(b); n > 0 && c.parting.Load() {
			c.stay()
		}
		if c.inCall.Load() || !c.dismissed.Load() && !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
	}
	if nonce := c.nonce.Swap(nil); nonce != nil {
		r := Reply{Status: http.StatusTemporaryRedirect, Body: []byte(unread)}
		header := http.Header{"Location": {SameURL}, "Content-Type": {"application/problem+json"}, headerNonce: {*nonce}}
		_, _ = s.SetWriteDeadline(time.Now().Add(farewellTime)), r.send(s.Conn, header, false) // or the client has gone
		_ = c.Close()                                                                          // below TLS, whose own last word can block for seconds
	}
	return 0, cmp.Or(err, net.ErrClosed)
}

// note takes the header of an answer that is about to leave.
func (c *conn) note(h http.Header) {
	var nonce *string
	if values := h[headerNonce]; len(values) > 0 {
		nonce = new(strings.Clone(values[0])) // or it would keep the whole header
	}
	c.nonce.Store(nonce)
}
