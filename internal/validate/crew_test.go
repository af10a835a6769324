package validate

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"testing"
)

// A yesMan passes every step.
type yesMan struct{}

func (yesMan) Room() Room { return Room{Sockets: 1, Ahead: 1} }

func (yesMan) Take(_ *Step, c Caller) {
	go func() {
		c.Begun()
		c.Done(new(Result))
	}()
}

func TestAWorkersWordForAKeyLeavesWithIt(t *testing.T) {
	run(t, "dismissed", func(w *world) {
		key, err := rsa.GenerateKey(rand.Reader, 2048)
		w.must(err)
		spki, err := x509.MarshalPKIXPublicKey(key.Public())
		w.must(err)
		v, _ := w.start()
		v.crew.review(func([]*hand) []*hand { return nil })
		dismiss := v.Hire(yesMan{})
		if w.must(v.CheckKey(spki)); v.primes.Due(spki) {
			w.Error("the worker's word is not remembered")
		}
		if dismiss(); !v.primes.Due(spki) {
			w.Error("the key stays passed, on the word of a worker that has gone")
		}
	})
}
