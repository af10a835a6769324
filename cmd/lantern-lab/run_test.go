package main

import "testing"

func TestAURLIsNoDirectory(t *testing.T) {
	if requireEmpty("s3://bucket/lab") == nil {
		t.Error("it would make a folder named s3:")
	}
}
