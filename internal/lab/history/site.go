package history

import (
	"encoding/binary"
	"math/rand/v2"
	"strconv"

	"github.com/lantern-trust/lantern/policy"
)

// A Site is what one made-up entry says.
type Site struct {
	// Key has the form of a SubjectPublicKeyInfo and a common algorithm, but
	// random bits: only its hash enters the log.
	Key        []byte
	Names      []string
	Validators policy.Set
}

// Site returns the site of entry i of a batch.
//
// How well a log compresses depends on its names, so these have the shapes of
// real ones, from a vocabulary too large to repeat within a bundle: invented
// words, some with digits or hyphens, under a skewed choice of endings, and a
// share of hosting platforms' random labels. Half have a second name.
func (a *Author) Site(batch uint64, i int) Site {
	if a.Sites != nil {
		if s, chosen := a.Sites(batch, i); chosen {
			return s
		}
	}
	r := randomFor(a.Seed, batch, i)
	s := Site{Key: key(r), Names: names(r), Validators: a.Policy.Members()}
	if a.Policy.Faults() > 0 && r.IntN(20) == 0 {
		s.Validators &^= policy.Set(0).With(pick(r, a.Policy.Operators...).Number)
	}
	return s
}

func randomFor(seed, batch uint64, i int) *rand.Rand {
	return rand.New(rand.NewPCG(mix(seed^mix(batch)), mix(uint64(i))))
}

// mix is the finalizer of SplitMix64. It keeps nearby seeds from giving
// related streams.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func pick[T any](r *rand.Rand, choices ...T) T { return choices[r.IntN(len(choices))] }

// AlgorithmIdentifiers.
const (
	p256 = "\x30\x13\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07"
	p384 = "\x30\x10\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x05\x2b\x81\x04\x00\x22"
	rsa  = "\x30\x0d\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01\x01\x05\x00"
)

func key(r *rand.Rand) []byte {
	const bits = "\x03\x11\x00" // a BIT STRING of 16 bytes
	algorithm := pick(r, p256, p256, p256, p256, p256, p256, rsa, rsa, rsa, p384)
	spki := append(make([]byte, 0, 48), 0x30, byte(len(algorithm)+len(bits)+16))
	spki = append(append(spki, algorithm...), bits...)
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(spki, r.Uint64()), r.Uint64())
}

func names(r *rand.Rand) []string {
	name := make([]byte, 0, 64)
	switch r.IntN(10) {
	case 0:
		name = strconv.AppendUint(name, r.Uint64()>>16, pick(r, 16, 36))
		name = append(name, pick(r, ".pages.test", ".apps.cloud.test", ".nas-link.test", ".preview.host.test")...)
		return []string{string(name)}
	case 1:
		name = append(appendWord(name, r), '.')
	case 2:
		name = append(name, pick(r, "mail.", "api.", "app.", "shop.", "blog.", "dev.", "staging.", "vpn.", "cdn.", "admin.")...)
	}
	name = appendWord(name, r)
	if r.IntN(3) > 0 {
		name = appendWord(append(name, pick(r, "", "", "", "-")...), r)
	}
	if r.IntN(10) == 0 {
		name = strconv.AppendInt(name, r.Int64N(1000), 10)
	}
	ending := pick(r, ".com", ".com", ".com", ".com", ".com", ".com", ".com", ".com", ".com", ".net", ".org", ".de", ".de",
		".co.uk", ".nl", ".fr", ".com.br", ".io", ".ru", ".it", ".pl", ".ch", ".xyz", ".online", ".com.au", ".dev")
	domain := string(append(append(name, ending...), ".test"...))
	if r.IntN(9) < 4 {
		return []string{domain}
	}
	return []string{domain, pick(r, "www.", "www.", "www.", "*.") + domain}
}

// appendWord appends two or three syllables.
func appendWord(b []byte, r *rand.Rand) []byte {
	const consonants, vowels, codas = "bcdfghjklmnprstvwzbcdlmnprstt", "aaeeeiioou", "nrlstmkdx"
	for range 2 + r.IntN(2) {
		b = append(b, consonants[r.IntN(len(consonants))], vowels[r.IntN(len(vowels))])
		if i := r.IntN(3 * len(codas)); i < len(codas) {
			b = append(b, codas[i])
		}
	}
	return b
}
