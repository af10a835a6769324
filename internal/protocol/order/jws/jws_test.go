package jws

import (
	"bytes"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"strings"
	"testing"
)

const goodHeader = `{"alg":"EdDSA","kid":"account","nonce":"AA","url":"u"}`

func testKey() (ed25519.PrivateKey, []byte) {
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	spki, _ := x509.MarshalPKIXPublicKey(key.Public())
	return key, spki
}

func sign(header, payload string) string {
	key, _ := testKey()
	encode := base64.RawURLEncoding.EncodeToString
	h, p := encode([]byte(header)), encode([]byte(payload))
	return fmt.Sprintf(`{"protected":%q,"payload":%q,"signature":%q}`, h, p, encode(ed25519.Sign(key, []byte(h+"."+p))))
}

func open(message string) ([]byte, error) {
	m, err := Parse([]byte(message))
	if err != nil {
		return nil, err
	}
	_, spki := testKey()
	return m.Verify(spki)
}

func TestProfile(t *testing.T) {
	for _, payload := range []string{"", "{}"} {
		if got, err := open(sign(goodHeader, payload)); err != nil || string(got) != payload {
			t.Errorf("for the payload %q: got %q, %v", payload, got, err)
		}
	}
	good := sign(goodHeader, "{}")
	if _, err := open(strings.Replace(good, "{", `{"extra":[1],"Signature":5,`, 1)); err != nil {
		t.Errorf("with members that mean nothing: %v", err)
	}
	header := func(old, replacement string) string {
		return sign(strings.Replace(goodHeader, old, replacement, 1), "{}")
	}
	_, spki := testKey()
	jwk := `"jwk":{"kty":"OKP","crv":"Ed25519","x":"` + base64.RawURLEncoding.EncodeToString(spki[12:]) + `"}`
	if m, err := Parse([]byte(header(`"kid":"account"`, jwk))); err != nil || !bytes.Equal(m.Key, spki) {
		t.Errorf("with a key: %+v, %v", m, err)
	}
	for name, message := range map[string]string{
		"unprotected header": strings.Replace(good, "{", `{"header":{},`, 1),
		"general form":       strings.Replace(good, "{", `{"signatures":[],`, 1),
		"detached payload":   strings.Replace(sign(goodHeader, ""), `"payload":"",`, "", 1),
		"padding":            strings.Replace(good, `"e30"`, `"e30="`, 1),
		"other payload":      strings.Replace(good, `"e30"`, `"W10"`, 1),
		"repeated member":    strings.Replace(good, "{", `{"payload":"e30",`, 1),
		"repeated header":    header("{", `{"url":"v",`),
		"header in capitals": header(`"url"`, `"URL"`),
		"trailing data":      good + "{}",
		"too long":           sign(goodHeader, strings.Repeat("x", MaxSize)),
		"bad nonce":          header(`"AA"`, `"AA=="`),
		"no url":             header(`,"url":"u"`, ""),
		"no key":             header(`"kid":"account",`, ""),
		"kid and jwk":        header("{", "{"+jwk+","),
		"unencoded payload":  header("{", `{"b64":false,`),
		"critical extension": header("{", `{"crit":["x"],`),
		"another algorithm":  header("EdDSA", "ES256"),
	} {
		if _, err := open(message); err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
	for _, key := range []string{`{"kty":"EC","crv":"secp256k1","x":"AA","y":"AA"}`, `{"kty":"oct","k":"AA"}`} {
		if _, err := open(header(`"kid":"account"`, `"jwk":`+key)); !errors.Is(err, ErrKey) {
			t.Errorf("%s: got %v", key, err)
		}
	}
	for _, algorithm := range []string{"none", "HS256"} {
		if _, err := open(header("EdDSA", algorithm)); !errors.Is(err, ErrAlgorithm) {
			t.Errorf("%s: got %v", algorithm, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(sign(goodHeader, "{}"))
	f.Fuzz(func(t *testing.T, message string) {
		if payload, err := open(message); err == nil && string(payload) != "{}" {
			t.Errorf("the payload %q was never signed", payload)
		}
	})
}

func BenchmarkParse(b *testing.B) {
	message := []byte(sign(strings.Replace(goodHeader, `"u"`, `"`+strings.Repeat("u", 200)+`"`, 1), strings.Repeat("x", 300)))
	for b.Loop() {
		if _, err := Parse(message); err != nil {
			b.Fatal(err)
		}
	}
}
