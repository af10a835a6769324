package mtc_test

import (
	"fmt"
	"log"
	"os"

	"github.com/lantern-trust/lantern/mtc"
)

// Parsing shows what a certificate claims. Package verify decides whether to trust it.
func ExampleParseCertificate() {
	c, err := mtc.ParseCertificate(readVector("left.der"))
	if err != nil {
		log.Fatal(err)
	}
	head, err := c.Head()
	if err != nil {
		log.Fatal(err)
	}
	fmt.Printf("entry %d is for %v, until %v\n", c.Index, c.Names, c.NotAfter)
	fmt.Printf("%d hashes lead to the subtree [%d, %d)\n", len(c.Proof), head.Start, head.End)
	// Output:
	// entry 513 is for [site.test], until 2027-01-01 05:59:59 +0000 UTC
	// 9 hashes lead to the subtree [512, 815)
}

// readVector returns one of the test vectors.
func readVector(name string) []byte {
	data, err := os.ReadFile("../docs/reference/vectors/format3-draft9/" + name)
	if err != nil {
		log.Fatal(err)
	}
	return data
}
