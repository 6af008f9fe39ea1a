package main

import (
	"slices"

	"github.com/spf13/pflag"

	"github.com/parcelwise/waybill/internal/base/cluster"
)

// optionFlag is a founder's flag for a setting that `waybill config` can change later.
type optionFlag struct {
	option   cluster.Option
	settings *cluster.Settings
}

func (f optionFlag) String() string        { return f.option.Get(f.settings) }
func (f optionFlag) Set(text string) error { return f.option.Set(f.settings, text) }
func (f optionFlag) Type() string          { return "setting" }

// addOptionFlags adds a flag for each option that has none yet.
func addOptionFlags(flags *pflag.FlagSet, settings *cluster.Settings) {
	for _, o := range cluster.Options {
		if flags.Lookup(o.Name) == nil {
			flags.Var(optionFlag{o, settings}, o.Name, "of a new cluster: "+o.Usage)
		}
	}
}

// withOptionFlags puts those of them that were given before other flags for `serve`.
func withOptionFlags(flags *pflag.FlagSet, others []string) []string {
	var given []string
	flags.Visit(func(f *pflag.Flag) {
		if _, is := f.Value.(optionFlag); is {
			given = append(given, "--"+f.Name, f.Value.String())
		}
	})
	return slices.Concat(given, others)
}
