package statuspage

import (
	"crypto/x509"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"net/netip"
	"net/url"
	"path"
	"regexp"
	"strconv"
	"strings"

	"github.com/lantern-trust/lantern/internal/base/userfile"
	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/request"
)

const (
	// maxFormSize has room for the largest certificate, in PEM, form-encoded.
	maxFormSize = 2 * mtc.MaxCertificateSize
	// maxLinkSize is what common proxies pass in a header.
	maxLinkSize = 3 << 10
)

// A query is what a viewer asked, understood. At most one of the first five is set.
// It keeps nothing of text that was not understood, which may be a secret.
type query struct {
	name        string
	request     *request.ID
	certificate []byte // DER that parses
	entry       *uint64
	mistake     mistake

	before *uint64 // with a name: the index from which the search goes on
}

// A mistake is a kind of input that cannot be looked up.
type mistake string

const (
	privateKey     mistake = "private-key"
	otherPEM       mistake = "other-pem"
	badCertificate mistake = "bad-certificate"
	otherCA        mistake = "other-ca"
	address        mistake = "address"
	tooLong        mistake = "too-long"
	notUnderstood  mistake = "not-understood"
)

func (q query) isEmpty() bool { return q.link() == "" }

// link returns the query string that asks q again, of any server.
func (q query) link() string {
	switch {
	case q.name != "" && q.before != nil:
		return "?q=" + url.QueryEscape(q.name) + "&before=" + strconv.FormatUint(*q.before, 10)
	case q.name != "":
		return "?q=" + url.QueryEscape(q.name)
	case q.request != nil:
		return "?q=" + q.request.String()
	case q.certificate != nil:
		return "?certificate=" + base64.RawURLEncoding.EncodeToString(q.certificate)
	case q.entry != nil:
		return "?entry=" + strconv.FormatUint(*q.entry, 10)
	case q.mistake != "":
		return "?mistake=" + url.QueryEscape(string(q.mistake))
	}
	return ""
}

func readQuery(w http.ResponseWriter, r *http.Request) query {
	form := r.URL.Query()
	if r.Method == http.MethodPost {
		body, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxFormSize))
		form, _ = url.ParseQuery(string(body)) // It keeps the fields that parse.
		switch {
		case err != nil && hasPrivateKey(strings.ReplaceAll(string(body), "+", " ")):
			return query{mistake: privateKey}
		case errors.As(err, new(*http.MaxBytesError)):
			return query{mistake: tooLong}
		case err != nil:
			return query{mistake: notUnderstood}
		}
	}
	switch {
	case form.Has("mistake"):
		return query{mistake: mistake(form.Get("mistake"))}
	case form.Has("entry"):
		return parseEntry(form.Get("entry"))
	case form.Has("certificate"):
		der, _ := base64.RawURLEncoding.DecodeString(form.Get("certificate")) // What is cut short does not parse.
		return parseCertificate(der)
	}
	q := parseText(form.Get("q"))
	if q.name != "" && form.Get("before") != "" {
		q.before = parseEntry(form.Get("before")).entry
		if q.before == nil {
			return query{mistake: notUnderstood}
		}
	}
	return q
}

// parseEntry takes an index or a serial number, in decimal.
func parseEntry(text string) query {
	index, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return query{mistake: notUnderstood}
	}
	if own, ok := mtc.SerialIndex(index); ok {
		index = own
	}
	return query{entry: &index}
}

const serialLabel = `serial(?:\s+number)?(?: \(hex\))?\s*[:=]?\s*`

var (
	// entryNumber matches a number, alone or as the page or OpenSSL prints it.
	entryNumber = regexp.MustCompile(`(?i)^(?:entry\s+|` + serialLabel + `)?(\d+)(?:, in batch \d+|\s+\(0x[[:xdigit:]]+)?$`)
	// hexSerial matches a serial number in hexadecimal, as OpenSSL, GnuTLS and browsers show it.
	hexSerial = regexp.MustCompile(`(?i)^(?:` + serialLabel + `)?(?:0x)?(0?1(?:[: ]?[[:xdigit:]]{2}){6})$`)
)

func parseHexSerial(text string) query {
	serial, _ := strconv.ParseUint(strings.NewReplacer(":", "", " ", "").Replace(hexSerial.FindStringSubmatch(text)[1]), 16, 64) // It has matched.
	return parseEntry(strconv.FormatUint(serial, 10))
}

var (
	// keyMarks are in PEM, OpenSSH, PGP and PuTTY key files, and in a private JWK.
	keyMarks = regexp.MustCompile(`PRIVATE\s+KEY|PuTTY-User-Key-File|"d"\s*:\s*"`)
	// A box of one line turns the ends of pasted lines into spaces, or drops them.
	pemCertificate = regexp.MustCompile(`-----BEGIN (?:X509 |TRUSTED )?CERTIFICATE-----([^-]*)`)
)

func hasPrivateKey(text string) bool {
	if keyMarks.MatchString(text) {
		return true
	}
	der := decodeBase64(text)
	_, pkcs8 := x509.ParsePKCS8PrivateKey(der)
	_, sec1 := x509.ParseECPrivateKey(der)
	_, pkcs1 := x509.ParsePKCS1PrivateKey(der)
	return pkcs8 == nil || sec1 == nil || pkcs1 == nil
}

// decodeBase64 passes over white space and JSON's escaped line ends. It returns
// nil for anything else that does not belong.
func decodeBase64(text string) []byte {
	text = strings.Join(strings.Fields(strings.NewReplacer(`\n`, "", `\r`, "").Replace(text)), "")
	data, err := base64.StdEncoding.DecodeString(text)
	if err != nil {
		return nil
	}
	return data
}

// parseText understands what people type and paste.
func parseText(text string) query {
	const around = " \t\r\n\"'`<>()‘’“”„«»\u00a0\u200b\ufeff"
	text = strings.TrimRight(strings.TrimLeft(text, around), around+".,;")
	var id request.ID
	switch {
	case text == "":
		return query{}
	case hasPrivateKey(text):
		return query{mistake: privateKey}
	case pemCertificate.MatchString(text):
		return parseCertificate(decodeBase64(pemCertificate.FindStringSubmatch(text)[1]))
	case strings.Contains(text, "-----BEGIN"):
		return query{mistake: otherPEM}
	case strings.HasPrefix(text, "MI") && decodeBase64(text) != nil: // a certificate without its first and last lines
		return parseCertificate(decodeBase64(text))
	case id.UnmarshalText([]byte(path.Base(strings.Join(strings.Fields(text), "")))) == nil: // alone, or at the end of its URL
		return query{request: &id}
	case hexSerial.MatchString(text):
		return parseHexSerial(text)
	case entryNumber.MatchString(text):
		return parseEntry(entryNumber.FindStringSubmatch(text)[1])
	}
	return parseName(text)
}

func parseCertificate(der []byte) query {
	if _, err := mtc.ParseCertificate(der); err == nil {
		return query{certificate: der}
	}
	if _, err := x509.ParseCertificate(der); err == nil {
		return query{mistake: otherCA}
	}
	return query{mistake: badCertificate}
}

// parseName takes a name, alone or as the host of a URL, with or without its scheme.
func parseName(text string) query {
	if _, err := netip.ParseAddr(text); err == nil {
		return query{mistake: address}
	}
	if i := strings.Index(text, "://"); i >= 0 && !strings.ContainsAny(text[:i], "/?#") {
		text = text[i+len("://"):]
	}
	// The rest of a URL may be anything, and Unicode names shrink to a quarter at the most.
	if i := strings.IndexAny(text, "/?#"); i >= 0 {
		text = text[:i]
	}
	u, err := url.Parse("//" + text)
	if err != nil || len(u.Host) > 4*request.MaxNameSize {
		return query{mistake: notUnderstood}
	}
	if _, err := netip.ParseAddr(u.Hostname()); err == nil {
		return query{mistake: address}
	}
	name, err := userfile.Name(u.Hostname())
	if err != nil || len(name) > request.MaxNameSize || !strings.Contains(name, ".") {
		return query{mistake: notUnderstood}
	}
	return query{name: name}
}

// explain returns the page for a mistake.
func (m mistake) explain() *result {
	switch m {
	case privateKey:
		return failure(http.StatusBadRequest, "That was a private key, and it was sent to this server",
			"It was not kept or logged here. Even so, it has left your machine: make a new key, and get a new certificate for it.",
			"To look up a certificate, paste only the part from BEGIN CERTIFICATE to END CERTIFICATE.")
	case otherPEM:
		return failure(http.StatusBadRequest, "That is not a certificate",
			"It may be a signing request or a public key. Look up one of its names, or paste a file that begins with BEGIN CERTIFICATE.")
	case badCertificate:
		return failure(http.StatusBadRequest, "That certificate is damaged or cut short", "Paste all of it, from BEGIN CERTIFICATE to END CERTIFICATE.")
	case otherCA:
		return failure(http.StatusBadRequest, "That is not a Lantern certificate", "Another kind of CA issued it. If it came from a chain, paste the first one.")
	case address:
		return failure(http.StatusBadRequest, "That is an IP address", "Lantern certifies only DNS names. Look up the site's name.")
	case tooLong:
		return failure(http.StatusRequestEntityTooLarge, "That is too long for a certificate", "Paste one certificate, a name or a request ID.")
	}
	return failure(http.StatusBadRequest, "That cannot be looked up",
		"Give a site's name or URL, a request ID (72 hex digits), a certificate in PEM, a serial number or an entry's number.")
}
