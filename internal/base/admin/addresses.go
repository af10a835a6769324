package admin

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
)

const pathAddresses = "/addresses"

// ServeAddresses has an admin listener say where its process was told to listen. Empty addresses are left out.
func ServeAddresses(mux *http.ServeMux, addresses ...string) {
	addresses = slices.DeleteFunc(addresses, func(a string) bool { return a == "" })
	mux.HandleFunc("GET "+pathAddresses, func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(w).Encode(addresses)
	})
}

// Addresses asks the admin listener at an address where its process listens.
func Addresses(ctx context.Context, hc *http.Client, address string) (addresses []string, err error) {
	call, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+pathAddresses, nil)
	if err != nil {
		return nil, err
	}
	answer, err := hc.Do(call)
	if err != nil {
		return nil, err
	}
	defer answer.Body.Close()
	if answer.StatusCode != http.StatusOK {
		return nil, errors.New(answer.Status)
	}
	err = json.NewDecoder(io.LimitReader(answer.Body, 1<<16)).Decode(&addresses)
	return addresses, err
}
