package verify_test

import (
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/verify"
	"github.com/lantern-trust/lantern/window"
)

// Any operator or mirror serves a view at /v1/view. Package mtctls keeps one up to date.
func Example() {
	p, err := policy.Parse(readVector("policy.toml"))
	if err != nil {
		log.Fatal(err)
	}
	v, now := verify.New(p), time.Date(2027, 1, 1, 2, 30, 0, 0, time.UTC)
	standalone, compact := readVector("standalone.der"), readVector("left.der")
	fmt.Println("standalone:", v.Verify(standalone, "site.test", now))
	fmt.Println("compact needs a view:", errors.Is(v.Verify(compact, "site.test", now), verify.ErrWindowTooOld))

	view, err := window.ParseView(p, readVector("closed.view"))
	if err != nil {
		log.Fatal(err)
	}
	if err := v.Update(view); err != nil { // It checks the signatures.
		log.Fatal(err)
	}
	fmt.Println("compact:", v.Verify(compact, "site.test", now))
	fmt.Println("for another name:", errors.Is(v.Verify(compact, "other.test", now), verify.ErrWrongName))
	// Output:
	// standalone: <nil>
	// compact needs a view: true
	// compact: <nil>
	// for another name: true
}

// readVector returns one of the test vectors.
func readVector(name string) []byte {
	data, err := os.ReadFile("../docs/reference/vectors/format3-draft9/" + name)
	if err != nil {
		log.Fatal(err)
	}
	return data
}
