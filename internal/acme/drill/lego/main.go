// Command lego obtains a certificate with the library of lego 5, renews it when
// the CA's renewal information (RFC 9773) says, and writes both to files. It is a
// module of its own so that Lantern does not depend on that library.
package main

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"errors"
	"flag"
	"log"
	"os"
	"time"

	"github.com/go-acme/lego/v5/acme"
	"github.com/go-acme/lego/v5/certcrypto"
	"github.com/go-acme/lego/v5/certificate"
	"github.com/go-acme/lego/v5/challenge/http01"
	"github.com/go-acme/lego/v5/lego"
	"github.com/go-acme/lego/v5/registration"
)

func main() {
	var (
		directory = flag.String("directory", "", "URL of the ACME directory")
		name      = flag.String("name", "", "name to certify")
		host      = flag.String("host", "127.0.0.1", "address on which to answer http-01")
		port      = flag.String("port", "", "port on which to answer http-01")
		addRecord = flag.String("add-record", "", "URL at which to add a dns-persist-01 record, and obtain one wildcard by that")
		resolver  = flag.String("resolver", "", "address at which to look that record up")
		account   = flag.String("account", "", "file with the account's key, in the place of a new one")
	)
	if flag.Parse(); *directory == "" {
		log.Fatal("-directory is required")
	}
	u := new(user)
	client, err := u.register(context.Background(), *directory, *account)
	if err == nil && *addRecord != "" {
		if err := obtainByRecord(context.Background(), client, u.account.Location, *name, *addRecord, *resolver); err != nil {
			log.Fatal(err)
		}
		return
	}
	if err == nil {
		err = client.Challenge.SetHTTP01Provider(http01.NewProviderServer(*host, *port))
	}
	if err == nil {
		err = obtainAndRenew(context.Background(), client.Certificate, *name)
	}
	if err != nil {
		log.Fatal(err)
	}
}

type user struct {
	key     crypto.Signer
	account *acme.ExtendedAccount
}

func (u *user) GetEmail() string                       { return "" }
func (u *user) GetRegistration() *acme.ExtendedAccount { return u.account }
func (u *user) GetPrivateKey() crypto.Signer           { return u.key }

func accountKey(file string) (crypto.Signer, error) {
	if file == "" {
		return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	}
	data, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	return certcrypto.ParsePEMPrivateKey(data)
}

func (u *user) register(ctx context.Context, directory, keyFile string) (*lego.Client, error) {
	key, err := accountKey(keyFile)
	if err != nil {
		return nil, err
	}
	u.key = key
	config := lego.NewConfig(u)
	config.CADirURL = directory
	client, err := lego.NewClient(config)
	if err != nil {
		return nil, err
	}
	u.account, err = client.Registration.Register(ctx, registration.RegisterOptions{TermsOfServiceAgreed: true})
	return client, err
}

func obtainAndRenew(ctx context.Context, c *certificate.Certifier, name string) error {
	first, err := c.Obtain(ctx, certificate.ObtainRequest{Domains: []string{name}, KeyType: certcrypto.EC256, Bundle: true})
	if err != nil {
		return err
	}
	leaf, err := certcrypto.ParsePEMCertificate(first.Certificate)
	if err != nil {
		return err
	}
	info, err := c.GetRenewalInfo(ctx, leaf)
	if err != nil {
		return err
	}
	at := info.ShouldRenewAt(time.Now(), time.Until(leaf.NotAfter))
	if at == nil {
		return errors.New("the CA suggests renewing after the certificate has expired")
	}
	time.Sleep(time.Until(*at))
	second, err := c.Renew(ctx, *first, &certificate.RenewOptions{Bundle: true, UseARICertID: true})
	if err != nil {
		return err
	}
	return errors.Join(os.WriteFile("first.pem", first.Certificate, 0o600), os.WriteFile("second.pem", second.Certificate, 0o600))
}
