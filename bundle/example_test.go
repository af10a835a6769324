package bundle_test

import (
	"fmt"
	"log"

	"github.com/lantern-trust/lantern/bundle"
	"github.com/lantern-trust/lantern/mtc"
)

// A reader that trusts only a batch's signed head can take its bundles from anyone.
func Example() {
	var builder bundle.Builder
	genuine := builder.Encode([][]byte{[]byte("first"), []byte("second")})
	forged := builder.Encode([][]byte{[]byte("first"), []byte("another")})
	head, served := mtc.Subtree{Start: 256, End: 258, Hash: genuine.Hash}, bundle.OutlineOf([]bundle.Bundle{genuine}).Marshal()

	outline, err := bundle.ParseOutline(head, served)
	if err != nil {
		log.Fatal(err)
	}
	var decoder bundle.Decoder
	for _, data := range [][]byte{genuine.Data, forged.Data} {
		if contents, err := decoder.Open(outline, 0, data); err != nil {
			fmt.Println("refused")
		} else {
			fmt.Printf("%q\n", contents.Entries)
		}
	}
	// Output:
	// ["first" "second"]
	// refused
}
