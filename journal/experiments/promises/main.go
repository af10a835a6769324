// Promises runs a consortium under faults, records what its clients send and get,
// and checks the record against the documents. README.md says how to use it.
package main

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strconv"
)

func main() {
	var ok bool
	switch args := os.Args[1:]; {
	case len(args) == 5 && args[0] == "run" && scenarios[args[2]].faults != nil:
		run(args[1], scenarios[args[2]], get(strconv.ParseUint(args[3], 10, 64)), args[4])
		ok = report(load(args[4]))
	case len(args) == 2 && args[0] == "check":
		ok = report(load(args[1]))
	case len(args) == 2 && args[0] == "falsify":
		ok = falsify(load(args[1]))
	default:
		fmt.Fprintln(os.Stderr, "usage: promises run BIN SCENARIO SEED DIR | check DIR | falsify DIR\nscenarios:", slices.Sorted(maps.Keys(scenarios)))
	}
	if !ok {
		os.Exit(1)
	}
}

// must ends the run if the harness itself fails. Its processes die with it.
func must(err error) {
	if err != nil {
		panic(err)
	}
}

func get[T any](v T, err error) T {
	must(err)
	return v
}
