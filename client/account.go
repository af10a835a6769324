package client

import (
	"cmp"
	"context"
	"crypto"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"path"
	"strings"

	"github.com/go-jose/go-jose/v4"
	"github.com/go-jose/go-jose/v4/cryptosigner"

	"github.com/lantern-trust/lantern/internal/base/pace"
)

// AccountID returns the end of the URL of the ACME account that has a key, or "" if none has.
// That is the thumbprint of its first key. It believes only more operators than may be lying.
func (c *Client) AccountID(ctx context.Context, key crypto.Signer) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, viewTimeout)
	defer cancel()
	ask := func(ctx context.Context, d *door) (string, error) {
		return findAccount(ctx, d.api.http, strings.TrimRight(cmp.Or(c.Policy().Latest(d.number).ACMEURL, d.api.url), "/"), key)
	}
	saying, failure := make(map[string]int), errors.New("they do not agree")
	for d, a := range pace.Ask(ctx, c.doors(), updateHeadStart, ask) {
		if a.Err != nil {
			failure = fmt.Errorf("operator %d: %w", d.number, a.Err)
		} else if saying[a.Value]++; saying[a.Value] > c.policy.Faults() {
			return a.Value, nil
		}
	}
	return "", fmt.Errorf("too few operators say which account has the key: %w", failure)
}

// findAccount asks one operator, as in RFC 8555, section 7.3.1.
func findAccount(ctx context.Context, hc *http.Client, base string, key crypto.Signer) (id string, _ error) {
	var problem struct{ Type string }
	call := func(method, url, body string) (int, http.Header, error) {
		req, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
		if err != nil {
			return 0, nil, err
		}
		req.Header.Set("Content-Type", "application/jose+json")
		resp, err := hc.Do(req)
		if err != nil {
			return 0, nil, err
		}
		defer resp.Body.Close()
		_ = json.NewDecoder(io.LimitReader(resp.Body, 4<<10)).Decode(&problem) // Only a refusal has one.
		return resp.StatusCode, resp.Header, nil
	}
	_, header, err := call(http.MethodHead, base+"/acme/new-nonce", "")
	if err != nil {
		return "", err
	}
	url := base + "/acme/new-account"
	signed, err := signJWS(key, url, header.Get("Replay-Nonce"), `{"onlyReturnExisting":true}`)
	if err != nil {
		return "", err
	}
	switch status, header, err := call(http.MethodPost, url, signed); {
	case status == http.StatusOK && header.Get("Location") != "":
		return path.Base(header.Get("Location")), nil
	case err != nil || problem.Type == "urn:ietf:params:acme:error:accountDoesNotExist":
		return "", err
	default:
		return "", fmt.Errorf("status %d, %q", status, problem.Type)
	}
}

func signJWS(key crypto.Signer, url, nonce, payload string) (string, error) {
	opaque := cryptosigner.Opaque(key)
	if len(opaque.Algs()) == 0 {
		return "", errors.New("ACME has no accounts with such a key")
	}
	options := (&jose.SignerOptions{EmbedJWK: true}).WithHeader("url", url).WithHeader("nonce", nonce)
	signer, err := jose.NewSigner(jose.SigningKey{Algorithm: opaque.Algs()[0], Key: opaque}, options)
	if err != nil {
		return "", err
	}
	signed, err := signer.Sign([]byte(payload))
	if err != nil {
		return "", err
	}
	return signed.FullSerialize(), nil
}
