package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/go-acme/lego/v5/acme"
	"github.com/go-acme/lego/v5/certcrypto"
	"github.com/go-acme/lego/v5/certificate"
	"github.com/go-acme/lego/v5/challenge/dnspersist01"
	"github.com/go-acme/lego/v5/lego"
)

// obtainByRecord puts up the record that lego makes, which lego would otherwise ask a person to do.
func obtainByRecord(ctx context.Context, client *lego.Client, account, name, addRecord, resolver string) error {
	dnspersist01.SetDefaultClient(dnspersist01.NewClient(&dnspersist01.Options{RecursiveNameservers: []string{resolver}}))
	if err := client.Challenge.SetDNSPersist01(dnspersist01.PropagationWait(0, true)); err != nil {
		return err
	}
	authz := acme.Authorization{Identifier: acme.Identifier{Type: "dns", Value: name}, Wildcard: true}
	record, err := dnspersist01.GetChallengeInfo(authz, client.GetServerMetadata().CaaIdentities[0], account, time.Time{})
	if err != nil {
		return err
	}
	added, err := http.Post(addRecord, "application/json", strings.NewReader(strconv.Quote(fmt.Sprintf("%s TXT %q", record.FQDN, record.Value))))
	if err != nil {
		return err
	}
	defer added.Body.Close()
	got, err := client.Certificate.Obtain(ctx, certificate.ObtainRequest{Domains: []string{name, "*." + name}, KeyType: certcrypto.EC256, Bundle: true})
	if err != nil {
		return err
	}
	return os.WriteFile("first.pem", got.Certificate, 0o600)
}
