//go:build !amd64 || purego

package rules

import "math/big"

func quickFermat([]*big.Int) []*big.Int { return nil }
