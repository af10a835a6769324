// Package thresholdbls is the option that lost in ../../threshold-signature.md:
// five-of-seven BLS12-381 signatures on a key that no one ever holds.
package thresholdbls

import (
	"fmt"

	"github.com/drand/kyber"
	bls "github.com/drand/kyber-bls12381"
	"github.com/drand/kyber/share"
	"github.com/drand/kyber/share/dkg"
	"github.com/drand/kyber/sign"
	"github.com/drand/kyber/sign/schnorr"
	"github.com/drand/kyber/sign/tbls"
	"github.com/drand/kyber/util/random"
)

const operators, quorum = 7, 5

// Group is the outcome of a key generation. Signatures are in G1, keys in G2.
type Group struct {
	sign.ThresholdScheme
	Public *share.PubPoly
	Shares []*share.PriShare
}

// Generate runs Pedersen's distributed key generation among seven parties, over
// a perfect broadcast. If cheat is set, the first dealer spoils one share, which
// takes the protocol through its complaint and justification rounds.
func Generate(cheat bool) (*Group, error) {
	pairing := bls.NewBLS12381Suite()
	suite := pairing.G2().(dkg.Suite)
	parties, err := newParties(suite)
	if err != nil {
		return nil, err
	}
	deals := make([]*dkg.DealBundle, operators)
	for i, p := range parties {
		if deals[i], err = p.Deals(); err != nil {
			return nil, fmt.Errorf("dealing: %w", err)
		}
	}
	if cheat {
		deals[0].Deals[0].EncryptedShare = deals[0].Deals[1].EncryptedShare
	}
	results, err := settle(parties, deals)
	if err != nil {
		return nil, err
	}
	g := &Group{ThresholdScheme: tbls.NewThresholdSchemeOnG1(pairing), Public: share.NewPubPoly(suite, nil, results[0].Key.Commits)}
	for _, r := range results {
		g.Shares = append(g.Shares, r.Key.Share)
	}
	return g, nil
}

func newParties(suite dkg.Suite) (parties []*dkg.DistKeyGenerator, err error) {
	secrets, nodes, nonce := make([]kyber.Scalar, operators), make([]dkg.Node, operators), dkg.GetNonce()
	for i := range nodes {
		secrets[i] = suite.Scalar().Pick(random.New())
		nodes[i] = dkg.Node{Index: uint32(i), Public: suite.Point().Mul(secrets[i], nil)}
	}
	for _, secret := range secrets {
		p, err := dkg.NewDistKeyHandler(&dkg.Config{
			Suite: suite, Longterm: secret, NewNodes: nodes, Threshold: quorum, Nonce: nonce, Auth: schnorr.NewScheme(suite),
		})
		if err != nil {
			return nil, err
		}
		parties = append(parties, p)
	}
	return parties, nil
}

func settle(parties []*dkg.DistKeyGenerator, deals []*dkg.DealBundle) ([]*dkg.Result, error) {
	var complaints []*dkg.ResponseBundle
	for _, p := range parties {
		complaint, err := p.ProcessDeals(deals)
		if err != nil {
			return nil, fmt.Errorf("checking deals: %w", err)
		}
		if complaint != nil {
			complaints = append(complaints, complaint)
		}
	}
	results := make([]*dkg.Result, operators)
	var justifications []*dkg.JustificationBundle
	for i, p := range parties {
		result, justification, err := p.ProcessResponses(complaints)
		if err != nil {
			return nil, fmt.Errorf("answering complaints: %w", err)
		}
		if results[i] = result; justification != nil {
			justifications = append(justifications, justification)
		}
	}
	for i, p := range parties {
		if results[i] != nil {
			continue
		}
		var err error
		if results[i], err = p.ProcessJustifications(justifications); err != nil {
			return nil, fmt.Errorf("checking justifications: %w", err)
		}
	}
	return results, nil
}
