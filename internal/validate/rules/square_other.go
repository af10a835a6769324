//go:build !amd64 || purego

package rules

func kernels() []kernel { return nil }
