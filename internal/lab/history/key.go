package history

import "math/rand/v2"

// keyForms has, for each kind of key, the bytes of its SubjectPublicKeyInfo around the random ones.
var keyForms = map[string]struct {
	before string
	random int
	after  string
}{
	"ed25519":   {"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00", 32, ""},
	"p256":      {"\x30\x59" + p256 + "\x03\x42\x00\x04", 64, ""},
	"p384":      {"\x30\x76" + p384 + "\x03\x62\x00\x04", 96, ""},
	"rsa2048":   {"\x30\x82\x01\x22" + rsa + "\x03\x82\x01\x0f\x00\x30\x82\x01\x0a\x02\x82\x01\x01\x00\xc1", 254, "\x01\x02\x03\x01\x00\x01"},
	"ml-dsa-44": {"\x30\x82\x05\x32\x30\x0b\x06\x09\x60\x86\x48\x01\x65\x03\x04\x03\x11\x03\x82\x05\x21\x00", 1312, ""},
}

// wholeKey has the form and the size of a real key, but nobody has its private key, and it may be on no curve.
func wholeKey(r *rand.Rand, kind string) []byte {
	form := keyForms[kind]
	key := append(make([]byte, 0, len(form.before)+form.random+len(form.after)), form.before...)
	return append(appendRandom(key, r, form.random), form.after...)
}

// accountKind returns that of the account which orders a key. None has ML-DSA.
func accountKind(kind string) string {
	if kind == "ml-dsa-44" {
		return "rsa2048"
	}
	return kind
}

func appendRandom(b []byte, r *rand.Rand, count int) []byte {
	for range count {
		b = append(b, byte(r.Uint32()))
	}
	return b
}
