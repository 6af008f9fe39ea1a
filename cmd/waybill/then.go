package main

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/client"
)

const followUpForms = "'add KEY FIELD AMOUNT', 'append KEY FIELD EVENT', 'set KEY FIELD STATE', " +
	"'trim KEY FIELD BEFORE', 'delete KEY FIELD' or 'expire KEY TTL'"

func (f *writeFlags) registerThen(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&f.then, "then", nil, "a follow-up, which applies exactly once if this write does: "+followUpForms+quoting)
}

func parseFollowUps(texts []string) (then []client.FollowUp, _ error) {
	for _, text := range texts {
		words, op, err := parseForm(text, parseFollowUpOp)
		if err != nil {
			return nil, fmt.Errorf("in --then %q: %w", text, err)
		}
		if op == nil {
			return nil, fmt.Errorf("--then must be %s, and is %q", followUpForms, text)
		}
		then = append(then, client.Then(words[1], op))
	}
	return then, nil
}

const quoting = ". Put quotation marks around a key, a field or a state that has spaces"

func parseForm(text string, parseOp func([]string) (client.Op, error)) (words []string, op client.Op, err error) {
	if words, err = splitForm(text); err == nil {
		op, err = parseOp(words)
	}
	return words, op, err
}

// parseFollowUpOp returns nil if the words have none of the forms.
func parseFollowUpOp(words []string) (client.Op, error) {
	if len(words) == 3 && words[0] == "delete" {
		return client.Delete(words[2]), nil
	}
	if len(words) == 3 && words[0] == "expire" {
		return parseTTL(words[2])
	}
	if len(words) != 4 {
		return nil, nil
	}
	switch field, value := words[2], words[3]; words[0] {
	case "add":
		amount, err := strconv.ParseInt(value, 10, 64)
		return client.Add(field, amount), explainNumber(value, err)
	case "append":
		return client.Append(field, value), nil
	case "set":
		return client.Set(field, value), nil
	case "trim":
		before, err := strconv.ParseUint(value, 10, 64)
		return client.Trim(field, before), explainNumber(value, err)
	}
	return nil, nil
}

func explainNumber(text string, err error) error {
	if err != nil {
		return fmt.Errorf("the number must be a whole one that fits 64 bits, and is %q", text)
	}
	return nil
}
