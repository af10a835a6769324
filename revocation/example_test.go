package revocation_test

import (
	"crypto/sha256"
	"fmt"
	"log"

	"github.com/lantern-trust/lantern/mtc"
	"github.com/lantern-trust/lantern/revocation"
)

// A signed window has each list's hash, so the list itself may come from anyone.
func Example() {
	stolen := sha256.Sum256([]byte("a DER SubjectPublicKeyInfo"))
	made := revocation.New([]revocation.Range{revocation.One(300), {Start: 512, End: 520}}, []mtc.Hash{stolen})

	list, err := revocation.ParseHashed(made.Hash(), made.Marshal())
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println(list.Count(), list.HasIndex(519), list.HasIndex(520), list.HasKey(stolen))
	// Output: 9 true false true
}
