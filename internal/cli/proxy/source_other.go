//go:build !linux

package proxy

func choosePortLate(int) {}
