package main

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
)

// A forgery alters every event of one kind.
type forgery struct {
	kind  string
	alter func(e *event)
}

// certified stands in a forgery for the key that the log has for the name.
const certified = "certified"

func succeed(e *event) { e.Code, e.Problem = http.StatusOK, "" }

// at3 alters only what operator 3 said.
func at3(alter func(*event)) func(*event) {
	return func(e *event) {
		if e.Op == 3 {
			alter(e)
		}
	}
}

// forgeries has every rule, with a change to a true record that must break it.
var forgeries = map[string]forgery{
	"entry/asked-for":            {"entry", func(e *event) { e.Key = "another" }},
	"entry/one-key":              {"entry", func(e *event) { e.Name = e.Name[:2] }},
	"entry/five-validated":       {"visit", at3(func(e *event) { e.Name = "" })},
	"entry/as-acknowledged":      {"certificate", at3(func(e *event) { e.Index++ })},
	"entry/proof":                {"inclusion", at3(func(e *event) { e.Index-- })},
	"native/kept":                {"native", at3(func(e *event) { e.Status, e.Problem = "", "expired" })},
	"revocation/kept":            {"revocation", at3(func(e *event) { e.Batch++ })},
	"revocation/owner-is-heard":  {"revocation", at3(func(e *event) { e.Status = "rejected" })},
	"revocation/stranger-is-not": {"revocation", func(e *event) { e.Status = "revoked" }},
	"list/by-right":              {"owner revokes", func(e *event) { e.Name = "" }},
	"list/as-acknowledged":       {"listed", func(e *event) { e.Batch++ }},
	"key/former-gets-no-entry":   {"ask", func(e *event) { e.Key = certified }},
	"key/former-is-refused":      {"account", at3(succeed)},
	"key/present-is-taken":       {"poll", at3(func(e *event) { e.Problem = "unauthorized" })},
	"order/valid-for-its-key":    {"finalize", at3(func(e *event) { e.Status = "valid" })},
	"order/one-end":              {"poll", at3(func(e *event) { e.Status = "invalid" })},
	"order/alike":                {"poll", at3(func(e *event) { e.Body = strings.Replace(e.Body, "dns", "ip", 1) })},
	"order/kept":                 {"poll", at3(func(e *event) { e.Code, e.Status = http.StatusNotFound, "" })},
	"order/issued-everywhere":    {"outcome", at3(func(e *event) { e.Status = "processing" })},
	"refusal/never-validator":    {"entry", func(e *event) { e.Validators |= 1 << 2 }},
	"refusal/no-order":           {"order", at3(succeed)},
	"refusal/its-own":            {"refusal", at3(func(e *event) { e.Op = 2 })},
	"binding/checked":            {"register", succeed},
	"binding/lifts-the-limit":    {"bulk", func(e *event) { e.Code = http.StatusTooManyRequests }},
	"binding/lifts-no-other":     {"bulk", succeed},
	"log/same-bytes":             {"tile", func(e *event) { e.Hash += when(e.At == "mirror1", "0") }},
	"log/whole":                  {"tile", at3(func(e *event) { e.Code = http.StatusNotFound })},
	"process/recovers":           {"start", at3(func(e *event) { e.Kind = "exit" })},
	"run/lies-told":              {"lie", func(e *event) { e.Kind = "" }},
}

// falsify shows that each rule can fire.
func falsify(events []event) bool {
	truth, ok := check(events), true
	for _, rule := range slices.Sorted(maps.Keys(forgeries)) {
		forged := slices.Clone(events)
		for i := range forged {
			if e := &forged[i]; e.Kind == forgeries[rule].kind {
				forgeries[rule].alter(e)
				if entries := truth.entries[e.Name]; e.Key == certified && len(entries) > 0 {
					e.Key = entries[0].Key
				}
			}
		}
		caught := len(check(forged).broken[rule]) > len(truth.broken[rule])
		fmt.Println(map[bool]string{true: "caught", false: "MISSED"}[caught], rule)
		ok = ok && caught
	}
	return ok
}
