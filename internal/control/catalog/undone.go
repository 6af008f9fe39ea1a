package catalog

import "time"

// UndoneMemory is how long a node remembers a backup's word that shards have gone back. The backup repeats it far more often.
// The fact belongs to the backup's destination, as the nodes' disks are what has gone back.
const UndoneMemory = 5 * time.Minute

type undone struct {
	cut  string
	told time.Time
}

// NoteUndone takes the time of a backup's last cut from before shards went back, or "" once the backup no longer keeps it.
func (c *Catalog) NoteUndone(cut string) { c.undone.Store(&undone{cut, time.Now()}) }

// Undone returns what NoteUndone was lately given, or "".
func (c *Catalog) Undone() (cut string) {
	if u := c.undone.Load(); u != nil && time.Since(u.told) < UndoneMemory {
		return u.cut
	}
	return ""
}
