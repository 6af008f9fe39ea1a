package store

import (
	"cmp"
	"math"
)

// sweep takes the dead events out of each input. It patches the files that have few, and copies the others.
func (r *rewrite) sweep() ([]*segment, error) {
	patched, rest, err := r.patchFiles()
	if err != nil || len(rest) == 0 {
		return patched, err
	}
	copied, err := r.copyFiles(rest)
	if err != nil {
		r.store.abandon(patched)
		return nil, err
	}
	return append(patched, copied...), nil
}

// patchFiles also returns the inputs that it has not patched.
func (r *rewrite) patchFiles() (patched []*segment, rest eventFiles, err error) {
	tried, patchers := those(r.inputs, func(file *segment) bool { return r.patches[file] }), map[*segment]*filePatcher{}
	memory := r.patchMemory()
	for _, file := range tried {
		patchers[file] = r.store.newFilePatcher(file, &memory)
		defer patchers[file].patcher.Close()
	}
	err = r.eachLivePointer(tried, func(record *point, to *stretch, file *segment) error {
		patchers[file].keep(record, to)
		return r.did(int(to.count) * file.size / file.items)
	})
	for _, file := range r.inputs {
		var out *segment
		if patchers[file] != nil && err == nil {
			out, err = patchers[file].end()
		}
		if out != nil {
			patched = append(patched, out)
		} else {
			rest = append(rest, file)
		}
	}
	if err != nil {
		r.store.abandon(patched)
		return nil, nil, err
	}
	return patched, rest, nil
}

// copyFiles copies the live events of each file to a new one, which covers the same origins.
func (r *rewrite) copyFiles(files eventFiles) (output []*segment, err error) {
	writers := map[*segment]*runWriter{}
	for _, file := range files {
		writers[file] = r.store.newRunWriter(file.lowest, file.highest, math.MaxInt)
		writers[file].options.Category = Sweeps
	}
	events, whole := r.store.newResolver(files, r.end), r.view.wholeSlots()
	defer events.close()
	err = r.eachLivePointer(files, func(record *point, to *stretch, file *segment) error {
		w := writers[file]
		w.moveTo(*record)
		return events.resolveAround(record, to, func(s *stretch) error {
			w.addStretch(s)
			return cmp.Or(w.err, r.did(len(s.events)))
		}, func(h *hole) error {
			if r.store.isWhole(record.slot, whole) {
				return h
			}
			return nil
		})
	})
	for _, file := range files {
		var copied []*segment
		copied, err = writers[file].endUnless(err)
		output = append(output, copied...)
	}
	if err != nil {
		r.store.abandon(output)
		return nil, err
	}
	return output, nil
}

// isWhole reports whether a slot that was among the whole ones still is. Cursors may have passed over damage to any other.
func (s *Store) isWhole(slot slot, were []slot) bool {
	return anyBetween(were, slot, slot) && anyBetween(s.current().wholeSlots(), slot, slot)
}

// handOn gives a new event file what is known of its garbage. The caller holds s.writing.
func (c *chore) handOn(out *segment) {
	if c.takeOver(out); c.purges {
		out.taintedAt = c.taintedMeanwhile
		return
	}
	dead, items, garbage := 0, 0, 0.0
	for _, in := range c.inputs {
		dead, items, garbage = dead+in.dead, items+in.items, garbage+in.deadShare*float64(in.size)
	}
	// These are estimates until the next marking. The count is 0 only if the inputs had no known garbage.
	out.deadShare = garbage / float64(totalSize(c.inputs))
	out.dead = min(int(math.Ceil(float64(dead)/float64(items)*float64(out.items))), out.items)
	out.taintedAt = firstTainted(c.inputs)
}
