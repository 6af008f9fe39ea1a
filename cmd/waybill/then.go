package main

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/client"
)

const followUpForms = "'add KEY FIELD AMOUNT' or 'append KEY FIELD EVENT'"

func (f *writeFlags) registerThen(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&f.then, "then", nil, "a follow-up, which applies exactly once if this write does: "+followUpForms)
}

func parseFollowUps(texts []string) (then []client.FollowUp, _ error) {
	for _, text := range texts {
		words := strings.SplitN(text, " ", 4)
		if len(words) < 4 || words[0] != "add" && words[0] != "append" {
			return nil, fmt.Errorf("--then must be %s, and is %q", followUpForms, text)
		}
		key, field, value := words[1], words[2], words[3]
		op := client.Append(field, value)
		if words[0] == "add" {
			amount, err := strconv.ParseInt(value, 10, 64)
			if err != nil {
				return nil, fmt.Errorf("the AMOUNT in --then must be a whole number that fits 64 bits, and is %q", value)
			}
			op = client.Add(field, amount)
		}
		then = append(then, client.Then(key, op))
	}
	return then, nil
}
