package main

import (
	"fmt"
	"slices"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/client"
)

const partForms = "'add KEY FIELD AMOUNT [min N] [max N]', 'move KEY FIELD FROM TO', 'append KEY FIELD EVENT', " +
	"'set KEY FIELD STATE', 'trim KEY FIELD BEFORE' or 'delete KEY FIELD'"

func (f *writeFlags) registerWith(cmd *cobra.Command) {
	cmd.Flags().StringArrayVar(&f.with, "with", nil,
		"a change to another record, which applies together with this write or not at all: "+partForms+quoting+
			`. A state that was never set is "". An upgraded cluster takes this once the upgrade is finalized`)
}

// parseParts puts the operations on one key into one part.
func parseParts(texts []string) (with []client.Part, _ error) {
	for _, text := range texts {
		words, op, err := parseForm(text, parsePartOp)
		if err != nil {
			return nil, fmt.Errorf("in --with %q: %w", text, err)
		}
		if op == nil {
			return nil, fmt.Errorf("--with must be %s, and is %q", partForms, text)
		}
		if i := slices.IndexFunc(with, func(p client.Part) bool { return p.Key == words[1] }); i >= 0 {
			with[i].Ops = append(with[i].Ops, op)
		} else {
			with = append(with, client.With(words[1], op))
		}
	}
	return with, nil
}

// parsePartOp returns nil if the words have none of the forms. A part has a follow-up's, with conditions and without expire.
func parsePartOp(words []string) (client.Op, error) {
	if len(words) < 4 {
		if words[0] == "expire" {
			return nil, nil
		}
		return parseFollowUpOp(words)
	}
	field, values := words[2], words[3:]
	switch {
	case words[0] == "move" && len(values) == 2:
		return client.Move(field, values[0], values[1]), nil
	case words[0] == "add":
		return parseBoundedAdd(field, values)
	}
	return parseFollowUpOp(words)
}

// parseBoundedAdd takes the amount, and then pairs of a bound's name and its value.
func parseBoundedAdd(field string, values []string) (client.Op, error) {
	amount, err := strconv.ParseInt(values[0], 10, 64)
	if err != nil || len(values)%2 == 0 {
		return nil, explainNumber(values[0], err)
	}
	op := client.Add(field, amount)
	for pair := range slices.Chunk(values[1:], 2) {
		bound, err := strconv.ParseInt(pair[1], 10, 64)
		switch add := op.GetAdd(); {
		case err != nil:
			return nil, explainNumber(pair[1], err)
		case pair[0] == "min" && add.Min == nil:
			add.Min = &bound
		case pair[0] == "max" && add.Max == nil:
			add.Max = &bound
		default:
			return nil, nil
		}
	}
	return op, nil
}
