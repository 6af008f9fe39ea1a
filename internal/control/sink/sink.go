// Package sink has the destinations of `waybill changes`. Each keeps its consumer's cursor beside the changes,
// and after any failure it is opened again and asked where it stands. So nothing in memory has to be right.
package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"regexp"
	"strings"
	"time"

	"github.com/parcelwise/waybill/api"
)

// A Sink takes pages of changes. After an error it is good only for Close.
type Sink interface {
	// Cursor returns that of the last page that it has, or "".
	Cursor() string
	Put(context.Context, *api.ChangePage) error
	Close()
}

// ErrUnfit is wrapped by the errors that trying again will not mend.
var ErrUnfit = errors.New("the destination can't be used")

// ErrOvertaken is wrapped by the errors that show a second consumer of the same share.
var ErrOvertaken = errors.New("another consumer has taken over")

// ErrUnfinished is wrapped by the errors of an opening that has reached its destination, and is worth another try.
var ErrUnfinished = errors.New("the cursor could not be read")

// Open connects to the destination at a URL, and makes the tables or topics that it lacks. The destination gives up a page that takes longer than pageTime.
// Each step of opening has as long. A share without a cursor searches for changes of its own, which may take many steps.
//
// The cluster may yet refuse the share. So until its first page has committed, it bars no other, and changes no cursor.
func Open(ctx context.Context, address string, share Share, pageTime time.Duration) (Sink, error) {
	switch scheme, _, _ := strings.Cut(address, "://"); scheme {
	case "postgres", "postgresql":
		return openPostgres(ctx, address, share, pageTime)
	case "kafka":
		return openKafka(ctx, address, share, pageTime)
	}
	return nil, fmt.Errorf("%w: its URL must start with postgres:// or kafka://", ErrUnfit)
}

// A Share is the changes that one consumer brings. A destination takes none that overlaps another's.
type Share struct {
	Prefix string `json:"prefix"`
	// Part is from 1 to Parts.
	Part  uint32 `json:"part"`
	Parts uint32 `json:"parts"`
}

// NewShare takes part 0 for the last, as nodes do.
func NewShare(prefix string, part, parts uint32) Share {
	return Share{prefix, cmp.Or(part, parts), parts}
}

func (s Share) String() string {
	return fmt.Sprintf("part %d/%d of the prefix %q", s.Part, s.Parts, s.Prefix)
}

func (s Share) overlaps(other Share) bool {
	common, rest := s.Parts, other.Parts
	for rest != 0 {
		common, rest = rest, common%rest
	}
	return s.Part%common == other.Part%common && (strings.HasPrefix(s.Prefix, other.Prefix) || strings.HasPrefix(other.Prefix, s.Prefix))
}

func (s Share) refuse(other Share) error {
	return fmt.Errorf("%w: it has a cursor for %v, so %v would bring changes twice", ErrUnfit, other, s)
}

func (s Share) refuseOrphans(changes, cursors string) error {
	return fmt.Errorf("%w: %s has changes whose cursor is not in %s, so those of %v could come twice", ErrUnfit, changes, cursors, s)
}

// secrets matches all of a URL that could have a password.
var secrets = regexp.MustCompile(`//.*@|[?&]\w*password=[^&]*`)

// Name returns one for the consumer that brings a share to the destination at a URL. It is the same at each start, and tells no secret.
func Name(address string, share Share) string {
	scheme, _, _ := strings.Cut(address, ":")
	sum := crc32.ChecksumIEEE([]byte(secrets.ReplaceAllString(address, "") + " " + share.Prefix))
	return fmt.Sprintf("%.10s-%08x-%d/%d", scheme, sum, share.Part, share.Parts)
}
