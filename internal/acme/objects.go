package acme

import (
	"encoding/hex"
	"encoding/json"
	"strconv"
	"strings"
	"time"

	"github.com/lantern-trust/lantern/internal/protocol/order"
	"github.com/lantern-trust/lantern/request"
)

// An object is the body of nearly every answer: an order, an authorization or a challenge
// (RFC 8555, section 7.1). It writes its own JSON, and not before it is sent.
type object interface{ write(text) text }

// text is JSON so far. Its methods append the syntax that they are given, and then a value.
type text []byte

func (t text) raw(syntax string) text { return append(t, syntax...) }

// string leaves out the closing quote, so that the value can go on.
func (t text) string(syntax, value string) text {
	t = append(t, syntax...)
	for _, c := range []byte(value) {
		if c < ' ' || c > '~' || c == '"' || c == '\\' {
			quoted, _ := json.Marshal(value) // a string always encodes
			return append(t, quoted[:len(quoted)-1]...)
		}
	}
	return append(append(t, '"'), value...)
}

func (t text) hex(syntax string, value []byte) text { return hex.AppendEncode(t.raw(syntax), value) }

func (t text) number(syntax string, n int) text {
	return strconv.AppendInt(t.raw(syntax), int64(n), 10)
}

func (t text) time(syntax string, at time.Time) text {
	return at.UTC().AppendFormat(t.raw(syntax), time.RFC3339)
}

// problem appends nothing for nil.
func (t text) problem(p any) text {
	if p == nil {
		return t
	}
	encoded, _ := json.Marshal(p) // our own types always encode
	return append(t.raw(`,"error":`), encoded...)
}

type orderObject struct {
	*order.Order
	base, status string
	replaces     string
	expires      time.Time
	failure      any
	request      request.ID // if it is shown
}

func (o *orderObject) write(t text) text {
	t = t.string(`{"status":`, o.status).time(`","expires":"`, o.expires).raw(`","identifiers":[`)
	for _, name := range o.Names {
		t = t.string(`{"type":"dns","value":`, name).raw(`"},`)
	}
	t = t[:len(t)-1].raw(`],"authorizations":[`)
	for name := range o.Names {
		t = t.string("", o.base).hex(pathAuthz, o.ID[:]).number("/", name).raw(`",`)
	}
	t = t[:len(t)-1].string(`],"finalize":`, o.base).hex(pathFinalize, o.ID[:])
	if o.status == statusValid {
		t = t.string(`","certificate":`, o.base).hex(pathCertificate, o.ID[:])
	}
	if o.replaces != "" {
		t = t.string(`","replaces":`, o.replaces)
	}
	if o.request != (request.ID{}) {
		t = t.hex(`","lanternRequest":"`, o.request[:])
	}
	profile := defaultProfile
	if o.Wishes().Compact {
		profile = compactProfile
	}
	return t.string(`","profile":`, profile).raw(`"`).problem(o.failure).raw("}")
}

func commaBefore(i int) string { return ","[:min(i, 1)] }

type authzObject struct {
	challengeObject
	status  string
	expires time.Time
}

func (a *authzObject) write(t text) text {
	name, wildcard := strings.CutPrefix(a.order.Names[a.name], "*.")
	t = t.string(`{"status":`, a.status).time(`","expires":"`, a.expires).string(`","identifier":{"type":"dns","value":`, name).raw(`"}`)
	if wildcard {
		t = t.raw(`,"wildcard":true`)
	}
	authz, shown := &a.order.Authzs[a.name], methodsFor(a.order.Names[a.name], a.issuers)
	if concluded := authz.State >= order.Valid && authz.State != order.Deactivated; concluded && !authz.IsRecalled() {
		shown = []request.Method{authz.Method}
	}
	t = t.raw(`,"challenges":[`)
	for i, method := range shown {
		t = a.writeFor(t.raw(commaBefore(i)), method)
	}
	return t.raw("]}")
}

type challengeObject struct {
	order       *order.Order
	name        int
	base, token string
	issuers     []string
	method      request.Method
	// These are of the one challenge that the client has answered, if any.
	outcome string
	failure any
}

func (c *challengeObject) write(t text) text { return c.writeFor(t, c.method) }

func (c *challengeObject) writeFor(t text, method request.Method) text {
	if t = t.raw("{"); method == request.DNSPersist01 {
		t = c.writePersist(t)
	}
	t = t.string(`"type":`, method.String()).string(`","url":`, c.base).hex(pathChallenge, c.order.ID[:])
	t = t.number("/", c.name).raw("/").raw(method.String()).string(`","token":`, c.token)
	authz := &c.order.Authzs[c.name]
	if authz.Method != method && !authz.IsRecalled() {
		return t.raw(`","status":"` + statusPending + `"}`)
	}
	if t = t.string(`","status":`, c.outcome); authz.State == order.Valid {
		t = t.time(`","validated":"`, time.Unix(authz.At, 0))
	}
	return t.raw(`"`).problem(c.failure).raw("}")
}

// writePersist gives the issuers under the names that each draft has for them.
func (c *challengeObject) writePersist(t text) text {
	for _, member := range []string{`"issuerDomainNames":[`, `"issuer-domain-names":[`} {
		t = t.raw(member)
		for i, issuer := range c.issuers {
			t = t.string(commaBefore(i), issuer).raw(`"`)
		}
		t = t.raw("],")
	}
	return t.string(`"accounturi":`, c.base+pathAccount+c.order.Owner).raw(`",`)
}
