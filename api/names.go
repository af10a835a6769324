package api

// PathNames is where a source with an index of names serves, at /{name}, a Hint.
const PathNames = "/v1/names"

// MaxHintSize is the size of the largest Hint, in JSON.
const MaxHintSize = 1 << 20

// A Hint says where a name's live entries may be. Nothing signs it: it makes an
// entry quick to find, and cannot show that there is none.
type Hint struct {
	Places []Stretch `json:"places"` // newest first
}

// A Stretch is the part of a batch that is worth reading.
type Stretch struct {
	Batch   uint64 `json:"batch"`
	Bundles []int  `json:"bundles,omitempty"` // if absent, all
}
