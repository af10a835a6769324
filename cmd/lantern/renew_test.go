package main

import "testing"

func TestRenewAlertsWithoutItsPolicy(t *testing.T) {
	t.Chdir(t.TempDir())
	saveFiles(t, map[string][]byte{"renewal.toml": nil})
	expectStatus(t, "renew --policy absent.toml .", 1, "absent.toml")
	saveFiles(t, map[string][]byte{"server.pem": []byte("damaged")})
	expectStatus(t, "renew --policy absent.toml .", 3, "absent.toml")
}
