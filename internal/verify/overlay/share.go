package overlay

import (
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
)

// A Share is a flag that picks some of a test's edits, since each costs a build. "3/20" is the third of twenty parts.
// The zero Share has them all.
type Share struct{ part, parts uint32 }

// Has goes by the edit's name alone, so an edit stays in its part as others come and go.
func (s *Share) Has(name string) bool {
	return s.parts == 0 || crc32.ChecksumIEEE([]byte(name))%s.parts == s.part-1
}

func (s *Share) String() string { return fmt.Sprintf("%d/%d", s.part, s.parts) }

// Set implements flag.Value.
func (s *Share) Set(text string) error {
	if _, err := fmt.Sscanf(text, "%d/%d", &s.part, &s.parts); err != nil || s.part == 0 || s.part > s.parts {
		return errors.New("want a part and a number of parts, such as 3/20")
	}
	return nil
}

// ShareFlag declares -share, for a package's tests.
func ShareFlag() *Share {
	share := new(Share)
	flag.Var(share, "share", "build only this `part/parts` of the edits, such as 3/20")
	return share
}
