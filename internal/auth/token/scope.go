package token

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/operation"
)

// A token must fit into a request's headers.
const maxPrefixes, maxPrefixBytes = 32, 1024

// Scope narrows a role. Its zero value allows all.
type Scope struct {
	// Prefixes, if there are any, begin the only keys that the holder may read or write.
	Prefixes []string
	// Ops, unless empty, are the only operations that its writes and follow-ups may have.
	Ops operation.Kinds
}

// IsNarrow reports whether the scope leaves anything out.
func (s *Scope) IsNarrow() bool { return s.Prefixes != nil || s.Ops != 0 }

// covers is true of a key within the prefixes, and so of a prefix all of whose keys are.
func (s *Scope) covers(key string) bool {
	for _, prefix := range s.Prefixes {
		if strings.HasPrefix(key, prefix) {
			return true
		}
	}
	return s.Prefixes == nil
}

func (s *Scope) check(role Role) error {
	// An empty prefix is what a script gives whose variable is not set, and it would cover every key.
	odd := func(prefix string) bool {
		return prefix == "" || len(prefix) > api.MaxKeySize || !utf8.ValidString(prefix)
	}
	switch {
	case s.IsNarrow() && role == Admin:
		return errors.New("the role admin can't be limited to prefixes or operations, as it can export and restore everything")
	case s.Ops != 0 && role == Read:
		return errors.New("the role read allows no operations, so there are none to choose from")
	case s.Prefixes != nil && len(s.Prefixes) == 0 || slices.ContainsFunc(s.Prefixes, odd):
		return fmt.Errorf("a prefix must be 1 to %d bytes of text", api.MaxKeySize)
	case len(s.Prefixes) > maxPrefixes || len(strings.Join(s.Prefixes, "")) > maxPrefixBytes:
		return fmt.Errorf("a token may have %d prefixes, of %d bytes in all", maxPrefixes, maxPrefixBytes)
	}
	return nil
}

// ParseOps reads the names of operations. Only nil stands for all.
func ParseOps(names []string) (ops operation.Kinds, _ error) {
	if names != nil && len(names) == 0 {
		return 0, errors.New("the list of operations is empty")
	}
	for _, name := range names {
		i := slices.Index(operation.Names, name)
		if i < 0 {
			return 0, fmt.Errorf("%.20q is none of the operations, which are %s", name, strings.Join(operation.Names, ", "))
		}
		ops |= 1 << i
	}
	return ops, nil
}
