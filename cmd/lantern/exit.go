package main

import (
	"errors"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/lantern-trust/lantern/client"
)

// failureStatus is the annotation of a command for which status 1 is a finding.
// It gives the status of the command's other errors, usage errors included.
const failureStatus = "failure-status"

// uncheckedStatus is that of a revocation which is acknowledged, if the wait for its signed list is cut short.
const uncheckedStatus = 3

// An exitError ends the program with a status that the command's help explains.
type exitError struct {
	status int
	error
}

func (e exitError) Unwrap() error { return e.error }

func exitStatus(cmd *cobra.Command, err error) int {
	if exit, ok := errors.AsType[exitError](err); ok {
		return exit.status
	}
	if errors.As(err, new(*client.UncheckedError)) {
		return uncheckedStatus
	}
	if status, err := strconv.Atoi(cmd.Annotations[failureStatus]); err == nil {
		return status
	}
	return 1
}
