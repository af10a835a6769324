package nameindex

import (
	"encoding/json"
	"net/http"
	"slices"
	"strings"

	"github.com/lantern-trust/lantern/api"
	"github.com/lantern-trust/lantern/request"
)

// Pattern is the [http.ServeMux] pattern under which to mount an Index.
const Pattern = "GET " + api.PathNames + "/{name}"

// maxBundles is the most that a hint lists for one batch, in place of all.
const maxBundles = 32

// Covering returns the names for which a certificate is good for name.
func Covering(name string) [2]string {
	_, parent, _ := strings.Cut(name, ".")
	return [2]string{name, "*." + parent}
}

// ServeHTTP answers with an api.Hint.
func (x *Index) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	name := r.PathValue("name")
	switch {
	case x == nil:
		http.Error(w, "this source keeps no index of names", http.StatusNotFound)
		return
	case len(name) > request.MaxNameSize:
		http.Error(w, "that is too long for a name", http.StatusBadRequest)
		return
	case !x.hints.Allow():
		w.Header().Set("Retry-After", "1")
		http.Error(w, "too many readers", http.StatusTooManyRequests)
		return
	}
	hint, names := api.Hint{Places: []api.Stretch{}}, Covering(name)
	if latest := x.store.Latest(); latest != nil {
		for i, head := range slices.Backward(latest.Batches) {
			batch := latest.First() + uint64(i)
			switch bundles, ok := x.Bundles(batch, head, names[:]...); {
			case !ok || len(bundles) > maxBundles:
				hint.Places = append(hint.Places, api.Stretch{Batch: batch})
			case len(bundles) > 0:
				hint.Places = append(hint.Places, api.Stretch{Batch: batch, Bundles: bundles})
			}
		}
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Cache-Control", "no-store")
	_ = json.NewEncoder(w).Encode(hint) // fails only if the reader has gone
}
