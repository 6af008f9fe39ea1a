package wal

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

const firstSuffix = ".first"

// mark says where the log begins, which tells a dropped segment from a lost one.
// It is an empty file: a name can't be torn. A log that has dropped nothing has none.
type mark struct {
	file string
	// first is the number of the oldest segment, and start its position. Earlier versions left that out.
	first, start uint64
	hasStart     bool
}

// marksIn returns the marks among names, oldest first.
func marksIn(names []string) []mark {
	var marks []mark
	for _, name := range slices.Sorted(slices.Values(names)) {
		fields, isMark := strings.CutSuffix(name, firstSuffix)
		firstDigits, startDigits, _ := strings.Cut(fields, "-")
		first, hasFirst := parseNumber(firstDigits)
		start, hasStart := parseNumber(startDigits)
		if isMark && hasFirst {
			marks = append(marks, mark{file: name, first: first, start: start, hasStart: hasStart})
		}
	}
	return marks
}

// markFirst durably records that the segments before oldest are dropped.
func (d *directory) markFirst(oldest *segment) error {
	name := fmt.Sprintf("%016x-%016x%s", oldest.number, oldest.start, firstSuffix)
	file, err := d.fs.Create(d.fs.PathJoin(d.path, name), writeCategory)
	if err != nil {
		return err
	}
	if err := errors.Join(file.Close(), d.handle.Sync()); err != nil {
		return err
	}
	previous := d.mark
	d.mark = mark{file: name, first: oldest.number, start: oldest.start, hasStart: true}
	if previous.file == "" || previous.file == name {
		return nil
	}
	return d.fs.Remove(d.fs.PathJoin(d.path, previous.file))
}
