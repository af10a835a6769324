package window_test

import (
	"fmt"
	"log"
	"os"

	"github.com/lantern-trust/lantern/policy"
	"github.com/lantern-trust/lantern/window"
)

// A view starts with the newest window, which lists the head of each live batch.
func ExampleParseView() {
	p, err := policy.Parse(readVector("policy.toml"))
	if err != nil {
		log.Fatal(err)
	}
	view, err := window.ParseView(p, readVector("closed.view"))
	if err != nil {
		log.Fatal(err)
	}
	newest := view[0]
	if err := newest.Verify(view.Newest(p)); err != nil {
		log.Fatal(err)
	}
	fmt.Printf("window %d is signed by %v\n", newest.Number, newest.Signers())
	for i, head := range newest.Batches {
		fmt.Printf("batch %d has %d entries, from index %d\n", newest.First()+uint64(i), head.Size(), head.Start)
	}
	// Output:
	// window 1 is signed by 1, 2, 3, 4, 5
	// batch 0 has 3 entries, from index 256
	// batch 1 has 303 entries, from index 512
}

// readVector returns one of the test vectors.
func readVector(name string) []byte {
	data, err := os.ReadFile("../docs/reference/vectors/format3-draft9/" + name)
	if err != nil {
		log.Fatal(err)
	}
	return data
}
