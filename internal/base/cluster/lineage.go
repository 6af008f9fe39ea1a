package cluster

import (
	"encoding/base64"
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// Recovery is one step of a cluster's lineage, which is its ID followed by its Recoveries.
// The lineage records which history is real: a copy of the cluster can't draw the same ids.
type Recovery struct {
	// ID is random, and never 0.
	ID uint64 `json:"id"`
	// Generation is the one that it gave to the shards that it recovered. It rises along the lineage.
	Generation uint64 `json:"generation"`
	// At is the cluster time at which a forced recovery was made, from format 10 on.
	At uint64 `json:"at,omitempty"`
}

// RunID names one life of a node's process. It is drawn at random, so no copy of the node's disk repeats it.
type RunID uint64

// LineageName names a lineage by its first and last ids. Clients see it, and may make it
// a part of their request ids. The zero value stands for an id without one.
type LineageName struct {
	// Cluster is a digest of the cluster's ID, and never 0. Recovery is the last one's ID, or 0 if there was none.
	Cluster, Recovery uint64
}

// LineageName returns the name of the map's lineage.
func (m *Map) LineageName() LineageName {
	name := LineageName{Cluster: digestOf(m.ID)}
	if n := len(m.Recoveries); n > 0 {
		name.Recovery = m.Recoveries[n-1].ID
	}
	return name
}

// FirstLineage returns the name of a cluster's lineage before any recovery.
func FirstLineage(clusterID string) LineageName { return LineageName{Cluster: digestOf(clusterID)} }

// Lacks reports whether a lineage is this cluster's, with a recovery that the map does not have.
func (m *Map) Lacks(n LineageName) bool {
	return n.Recovery != 0 && n.Cluster == digestOf(m.ID) &&
		!slices.ContainsFunc(m.Recoveries, func(r Recovery) bool { return r.ID == n.Recovery })
}

func digestOf(clusterID string) uint64 { return xxhash.Sum64String(clusterID) | 1 }

// IsZero reports whether n names no lineage.
func (n LineageName) IsZero() bool { return n.Cluster == 0 }

// Each id takes 11 characters that are safe in a URL.
const idText = 11

var (
	idEncoding = base64.RawURLEncoding.Strict()

	// ErrLineageName is for a text that no cluster has given out.
	ErrLineageName = errors.New("lineage must be empty, or exactly as an answer gave it")
)

// Append adds the name's text to buf: nothing for the zero value, 11 characters before any recovery, and then 22.
func (n LineageName) Append(buf []byte) []byte {
	for _, id := range [...]uint64{n.Cluster, n.Recovery} {
		if id == 0 {
			break
		}
		var raw [8]byte
		binary.BigEndian.PutUint64(raw[:], id)
		buf = idEncoding.AppendEncode(buf, raw[:])
	}
	return buf
}

func (n LineageName) String() string { return string(n.Append(nil)) }

// ParseLineageName reads what Append wrote. It allocates nothing.
func ParseLineageName(text []byte) (LineageName, error) {
	var ids [2]uint64
	if len(text)%idText != 0 || len(text) > len(ids)*idText {
		return LineageName{}, ErrLineageName
	}
	for i := range len(text) / idText {
		var raw [8]byte
		n, err := idEncoding.Decode(raw[:], text[i*idText:][:idText])
		if ids[i] = binary.BigEndian.Uint64(raw[:]); err != nil || n != len(raw) || ids[i] == 0 {
			return LineageName{}, ErrLineageName
		}
	}
	return LineageName{Cluster: ids[0], Recovery: ids[1]}, nil
}
