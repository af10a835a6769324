package observe

import (
	"encoding/hex"
	"encoding/json"
	"net/netip"
	"strconv"
	"time"

	"github.com/lantern-trust/lantern/internal/validate/challenge"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

// appendLine appends what a json.Encoder would write, in a fifth of the time.
func (o *Observation) appendLine(b []byte) []byte {
	b = append(b, '{')
	if o.Request != (request.ID{}) {
		b = append(hex.AppendEncode(append(b, `"request":"`...), o.Request[:]), `",`...)
	}
	if o.Order != (mtc.Hash{}) {
		b = append(hex.AppendEncode(append(b, `"order":"`...), o.Order[:]), `",`...)
	}
	b = append(o.Time.AppendFormat(append(b, `"time":"`...), time.RFC3339Nano), '"')
	b = appendText(b, `,"name":`, o.Name)
	b = appendText(b, `,"method":`, o.Method)
	b = appendText(b, `,"account":`, o.Account)
	if o.Key != (mtc.Hash{}) {
		b = append(hex.AppendEncode(append(b, `,"key":"`...), o.Key[:]), '"')
	}
	if o.CAAOnly {
		b = append(b, `,"caa_only":true`...)
	}
	if o.ControlOnly {
		b = append(b, `,"control_only":true`...)
	}
	b = appendList(b, `,"records":`, o.Records, appendString)
	if o.DNSSEC {
		b = append(b, `,"dnssec":true`...)
	}
	b = appendList(b, `,"addresses":`, o.Addresses, appendAddress)
	b = appendList(b, `,"hops":`, o.Hops, appendHop)
	if o.Omitted != 0 {
		b = strconv.AppendInt(append(b, `,"omitted":`...), int64(o.Omitted), 10)
	}
	b = appendText(b, `,"problem":`, o.Problem)
	b = appendText(b, `,"detail":`, o.Detail)
	return append(b, "}\n"...)
}

// appendAddress takes an address from the DNS, which has no zone to escape.
func appendAddress(b []byte, a netip.Addr) []byte { return append(a.AppendTo(append(b, '"')), '"') }

func appendHop(b []byte, h challenge.Hop) []byte {
	b = append(b, '{')
	if h.URL != "" {
		b = append(appendText(b, `"url":`, h.URL), ',')
	}
	b = append(h.Address.AppendTo(append(b, `"address":"`...)), '"')
	if h.Status != 0 {
		b = strconv.AppendInt(append(b, `,"status":`...), int64(h.Status), 10)
	}
	return append(appendText(b, `,"error":`, h.Error), '}')
}

// appendList appends a member, unless it is empty.
func appendList[T any](b []byte, member string, items []T, appendItem func([]byte, T) []byte) []byte {
	if len(items) == 0 {
		return b
	}
	b = append(append(b, member...), '[')
	for _, item := range items {
		b = append(appendItem(b, item), ',')
	}
	b[len(b)-1] = ']'
	return b
}

// appendText appends a member, unless it is empty.
func appendText(b []byte, member, text string) []byte {
	if text == "" {
		return b
	}
	return appendString(append(b, member...), text)
}

// appendString leaves all escaping to encoding/json.
func appendString(b []byte, text string) []byte {
	for _, c := range []byte(text) {
		if c < ' ' || c > '~' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&' {
			quoted, _ := json.Marshal(text) // a string cannot fail
			return append(b, quoted...)
		}
	}
	return append(append(append(b, '"'), text...), '"')
}
