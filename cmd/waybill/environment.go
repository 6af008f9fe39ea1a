package main

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const environmentHelp = `
A flag can also come from the environment: --log-level from WAYBILL_LOG_LEVEL, and so on.
The command line wins.
`

// onlyTyped marks a flag that is too dangerous to take from a variable that was set for other verbs.
const onlyTyped = "only typed"

// readEnvironment sets the flags that the command line left out.
func readEnvironment(cmd *cobra.Command, _ []string) (err error) {
	flags := cmd.Flags()
	flags.VisitAll(func(flag *pflag.Flag) {
		name := "WAYBILL_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		value := os.Getenv(name)
		_, typed := flag.Annotations[onlyTyped]
		_, cobras := flag.Annotations[cobra.FlagSetByCobraAnnotation]
		if value == "" || flag.Changed || typed || cobras {
			return
		}
		if refusal := flags.Set(flag.Name, value); refusal != nil {
			err = errors.Join(err, fmt.Errorf("%s, from the environment: %w", name, refusal))
		}
	})
	return err
}
