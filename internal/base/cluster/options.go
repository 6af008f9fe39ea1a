package cluster

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

// An Option is a setting that may change, as an operator spells it: for a founder's flag, and for `waybill config`.
type Option struct {
	Name, Usage string
	// Get returns a text that Set takes.
	Get func(*Settings) string
	// Set changes nothing if it fails.
	Set func(s *Settings, text string) error
}

const (
	// leastCopyRate catches a missing unit, with which no repair would ever end.
	leastCopyRate = 100e3

	allZones, unlimited = "all", "unlimited"
)

// Options lists all settings that may change.
var Options = []Option{
	{
		"owner-zones", "the `zones` that own shards while they can serve, with commas between, or all",
		func(s *Settings) string { return cmp.Or(string(s.OwnerZones), allZones) }, setOwnerZones,
	},
	{
		"replicas", "the `number` of replicas of each shard",
		func(s *Settings) string { return strconv.Itoa(s.Replicas) }, setReplicas,
	},
	{
		"keep-outcomes", "the `time` for which an outcome can be looked up",
		func(s *Settings) string { return Spell(s.KeepOutcomes) },
		func(s *Settings, text string) error { return setSpan(&s.KeepOutcomes, text) },
	},
	{
		"keep-log", "the `time` for which the log is kept, for nodes and readers that fall behind",
		func(s *Settings) string { return Spell(s.KeepLog) },
		func(s *Settings, text string) error { return setSpan(&s.KeepLog, text) },
	},
	{
		"copy-rate", "the `bytes` a second at which each node may copy shards, or unlimited",
		getCopyRate, setCopyRate,
	},
	{
		"erase-within", "the `time` after which an erased record is in no file; at least 1.5 times keep-outcomes and keep-log, plus 2m",
		func(s *Settings) string { return Spell(s.EraseWithin()) }, setErasure,
	},
}

// Chosen reports whether an operator has set the option. One that is at its default counts as unset, but for erase-within, whose default moves.
func (o Option) Chosen(s *Settings) bool {
	if o.Name == "erase-within" {
		return s.ChosenErasure != 0
	}
	return o.Get(s) != o.Get(new(DefaultSettings()))
}

// OptionNamed returns the option with a name.
func OptionNamed(name string) (Option, error) {
	var names []string
	for _, o := range Options {
		if o.Name == name {
			return o, nil
		}
		names = append(names, o.Name)
	}
	if name == "shards" || name == "window" {
		return Option{}, fmt.Errorf("%s can't change once a cluster is founded", name)
	}
	return Option{}, fmt.Errorf("there is no setting %q. There are %s", name, strings.Join(names, ", "))
}

func setOwnerZones(s *Settings, text string) error {
	if text == allZones {
		s.OwnerZones = ""
		return nil
	}
	names := strings.Split(text, ",")
	for i, name := range names {
		if names[i] = strings.TrimSpace(name); names[i] == "" {
			return errors.New("want names of zones with commas between, such as a,b, or all")
		}
	}
	slices.Sort(names)
	s.OwnerZones = Zones(strings.Join(slices.Compact(names), ","))
	return nil
}

func setReplicas(s *Settings, text string) error {
	n, err := strconv.Atoi(text)
	if err != nil || n < 1 {
		return errors.New("want a number from 1 up, such as 3 or 5")
	}
	s.Replicas = n
	return nil
}

func setSpan(span *time.Duration, text string) error {
	d, err := time.ParseDuration(text)
	if err != nil || d < 0 {
		return errors.New("want a time in h, m or s, such as 72h")
	}
	*span = d
	return nil
}

func setErasure(s *Settings, text string) error {
	if d, err := time.ParseDuration(text); err == nil && d == 0 {
		return errors.New("want more than 0s")
	}
	return setSpan(&s.ChosenErasure, text)
}

// Spell leaves out the zeros at the end of 48h0m0s.
func Spell(d time.Duration) string {
	switch text := d.String(); {
	case d == 0 || d%time.Minute != 0:
		return text
	case d%time.Hour != 0:
		return strings.TrimSuffix(text, "0s")
	default:
		return strings.TrimSuffix(text, "0m0s")
	}
}

func getCopyRate(s *Settings) string {
	if s.CopyRate == 0 {
		return unlimited
	}
	for _, text := range []string{humanize.Bytes(s.CopyRate), humanize.IBytes(s.CopyRate)} {
		if exact, _ := humanize.ParseBytes(text); exact == s.CopyRate {
			return strings.NewReplacer(".0 ", "", " ", "").Replace(text)
		}
	}
	return fmt.Sprint(s.CopyRate, "B")
}

func setCopyRate(s *Settings, text string) error {
	if text == unlimited {
		s.CopyRate = 0
		return nil
	}
	rate, err := humanize.ParseBytes(strings.TrimSuffix(text, "/s"))
	if err != nil || rate < leastCopyRate || rate > humanize.TByte {
		return errors.New("want bytes a second from 100kB to 1TB, such as 100MB, or unlimited")
	}
	s.CopyRate = rate
	return nil
}
