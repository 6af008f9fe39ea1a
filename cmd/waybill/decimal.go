package main

import (
	"regexp"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// readDecimals makes the whole-number flags of cmd, and of its verbs, read 0100 as a hundred, as arguments do.
// pflag takes it for octal.
func readDecimals(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		switch flag.Value.Type() {
		case "int", "int64", "uint64":
			flag.Value = decimal{flag.Value}
		}
	})
	for _, verb := range cmd.Commands() {
		readDecimals(verb)
	}
}

type decimal struct{ pflag.Value }

var padding = regexp.MustCompile(`^([-+]?)0[0_]*([0-9])`)

func (d decimal) Set(text string) error { return d.Value.Set(padding.ReplaceAllString(text, "$1$2")) }
