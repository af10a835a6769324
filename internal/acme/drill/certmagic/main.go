// Command certmagic obtains or renews one certificate with the library that
// Caddy uses, and writes it to standard output. It is a module of its own so
// that Lantern does not depend on that library.
package main

import (
	"context"
	"crypto/x509"
	"errors"
	"flag"
	"log"
	"os"

	"github.com/caddyserver/certmagic"
)

func main() {
	var (
		directory = flag.String("directory", "", "URL of the ACME directory")
		root      = flag.String("root", "", "PEM file with the root of the directory's HTTPS")
		storage   = flag.String("storage", "", "folder for keys and certificates")
		name      = flag.String("name", "", "name to certify")
		host      = flag.String("host", "127.0.0.1", "address on which to answer http-01")
		port      = flag.Int("port", 0, "port on which to answer http-01")
		renew     = flag.Bool("renew", false, "renew the stored certificate")
	)
	flag.Parse()
	roots := x509.NewCertPool()
	if pem, err := os.ReadFile(*root); err != nil || !roots.AppendCertsFromPEM(pem) || *directory == "" {
		log.Fatal("-directory and a readable -root are required")
	}

	certmagic.Default.Storage = &certmagic.FileStorage{Path: *storage}
	config := certmagic.NewDefault()
	issuer := certmagic.NewACMEIssuer(config, certmagic.ACMEIssuer{
		CA: *directory, TestCA: *directory, TrustedRoots: roots, Email: "owner@" + *name, Agreed: true,
		ListenHost: *host, AltHTTPPort: *port, DisableTLSALPNChallenge: true,
	})
	config.Issuers = []certmagic.Issuer{issuer}
	if err := run(context.Background(), config, issuer, *name, *renew); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context, config *certmagic.Config, issuer *certmagic.ACMEIssuer, name string, renew bool) error {
	var err error
	if renew {
		err = config.RenewCertSync(ctx, name, true)
	} else {
		err = config.ObtainCertSync(ctx, name)
	}
	if err != nil {
		return err
	}
	cert, err := config.CacheManagedCertificate(ctx, name)
	if err != nil {
		return err
	}
	info, err := issuer.GetRenewalInfo(ctx, cert)
	if err != nil || !info.HasWindow() {
		return errors.Join(errors.New("no renewal information"), err)
	}
	pem, err := config.Storage.Load(ctx, certmagic.StorageKeys.SiteCert(issuer.IssuerKey(), name))
	if err == nil {
		_, err = os.Stdout.Write(pem)
	}
	return err
}
