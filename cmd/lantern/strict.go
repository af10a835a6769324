package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/lantern-trust/lantern/internal/base/userfile"
)

// refuseRepeats makes it an error to give two values to a flag that takes one.
// Package pflag would keep the last, and drop the other without a word.
func refuseRepeats(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if _, many := f.Value.(pflag.SliceValue); many {
			return
		}
		var first *string
		guard(f, func(text string) error {
			if first != nil && *first != text {
				return fmt.Errorf("it takes one value, and was also given %q", *first)
			}
			first = &text
			return nil
		})
	})
}

// refuseEmpty is for a command that would read an empty value, which is usually
// a shell variable that is not set, as if the flag had not been given.
func refuseEmpty(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		if f.Value.Type() != "string" {
			return
		}
		guard(f, func(text string) error {
			if text == "" {
				return errors.New("the value is empty")
			}
			return nil
		})
	})
}

// refuseURLs guards each flag whose help calls its value a `file` or a `directory`.
func refuseURLs(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(f *pflag.Flag) {
		kind, _ := pflag.UnquoteUsage(f)
		if kind != "file" && kind != "directory" {
			return
		}
		guard(f, func(text string) error {
			if userfile.IsURL(text) {
				return fmt.Errorf("that is a URL, and the flag takes a %s on this machine", kind)
			}
			return nil
		})
	})
}

// guard has check see each value of a flag first.
func guard(f *pflag.Flag, check func(string) error) {
	f.Value = guardedValue{f.Value, check}
	if f.DefValue == "0s" || f.DefValue == "[]" {
		f.DefValue = "0" // or the help would show it, no longer knowing the type
	}
}

type guardedValue struct {
	pflag.Value
	check func(string) error
}

func (v guardedValue) Set(text string) error {
	if err := v.check(text); err != nil {
		return err
	}
	return v.Value.Set(text)
}
