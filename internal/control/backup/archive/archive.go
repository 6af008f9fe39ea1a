// Package archive is how backups lie in a bucket.
//
//	CLUSTER/SERIES/data/STAMP-SIZE-HASH   a part of a shard's image, or runs of many shards' entries
//	CLUSTER/SERIES/cuts/CUT-NEEDS-HASH    a manifest: a complete cut, and what it adds to its parent
//	CLUSTER/SERIES/saved/CUT-NEEDS-HASH   an empty receipt for the last manifest, by which its loss shows
//	CLUSTER/SERIES/offers/STAMP-HASH      an image that no manifest lists yet
//	CLUSTER/SERIES/marks/NAME             an empty object, by which workers know that they share the destination
//	CLUSTER/SERIES/undone/CUT-NEEDS-HASH  an empty object that keeps the last cut from before a shard went back
//	CLUSTER/SERIES/replaced-by/CLUSTER    an empty object, by which a restore has --follow retire its cluster
//	CLUSTER/rehearsal                     an empty object, if that cluster was restored as a rehearsal
//	CLUSTER/SERIES/bookmark               how far --follow has read the series back (readback.go)
//
// A series stands alone. A single backup makes one with one cut, and --follow adds to the one
// named "follow". Every object is compressed with zstd, then encrypted with age if there is a key. All but the bookmark are named after their
// SHA-256, and never change. A manifest is written after all that it lists, so whatever is interrupted spoils nothing.
//
// An object's stamp is the series' last cut when the object was begun. A cut needs no object
// with a stamp before its NEEDS, so old ones can be dropped by their names alone.
package archive

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/parcelwise/waybill/internal/auth/pki"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/control/backup/bucket"
	"github.com/parcelwise/waybill/internal/control/backup/feed"
	"github.com/parcelwise/waybill/internal/control/revocation"
)

// version is that of the layout, the manifests and the runs. The manifest's Format is the latest of any image or entry up to it.
// Version 1, up to release 1.1.0, had no sections (runs.go), recaps or LogStamp.
const oldestVersion, version = 1, 2

// Following names the series that --follow adds to.
const Following = "follow"

// JobPrefix begins the name of a series that holds one named backup.
const JobPrefix = "job-"

const dataFolder, cutsFolder, savedFolder, offersFolder, marksFolder = "data", "cuts", "saved", "offers", "marks"

// Manifest records a complete cut: with its ancestors it has, for each shard,
// an image from no later than Cut, and the log from there to beyond Cut.
type Manifest struct {
	// name is set in one that was read.
	name string

	Version int            `json:"version"`
	Format  cluster.Format `json:"format"`
	// Suffix is that of Format, in the program that wrote it.
	Suffix   string           `json:"draft,omitempty"`
	Cluster  string           `json:"cluster"`
	Settings cluster.Settings `json:"settings"`
	// RestoredFrom is the cluster whose backup this one was filled from, if any. Backups below format 7 don't say.
	RestoredFrom string `json:"restored_from,omitempty"`
	// Predecessors are all the clusters that this one has replaced. Backups below format 9 don't say.
	Predecessors *cluster.Predecessors `json:"predecessors,omitempty"`
	// Past has the restores and recoveries that the data has been through. Backups below format 10 don't say.
	Past cluster.Past `json:"past,omitzero"`
	// Addrs are where the nodes were, for a restore to look for them. Backups of 1.0.0 have none.
	Addrs []string `json:"addrs,omitempty"`
	// Cut is a shard time. The cut holds the entries with a time up to it.
	Cut    uint64 `json:"cut"`
	Parent string `json:"parent,omitempty"`
	// Ahead is how far the cluster's time was ahead of its wall clocks or the backup's, in µs. Backups of 1.0.0 don't say.
	Ahead uint64 `json:"ahead,omitempty"`
	// Boot lets the machine that made the cut tell its age, until it is booted again. Backups below format 7 have none.
	Boot Boot `json:"boot,omitzero"`
	// Leaps have the times since the parent's cut that don't restore, and any that are known after this one. Backups below format 8 have none.
	Leaps feed.Leaps `json:"leaps,omitempty"`
	// Lag is only in backups of format 4.
	Lag struct {
		Skip cluster.Skip `json:"skip"`
	} `json:"lag,omitzero"`
	// KeptFrom is the stamp before which objects may have been dropped.
	KeptFrom uint64 `json:"kept_from,omitempty"`

	Images []*Image `json:"images,omitempty"`
	// Log names objects of runs, oldest first.
	Log []string `json:"log"`
	// LogBytes is their size before compression, and LogTotal that of all runs in the series so far.
	LogTotal int64 `json:"log_total,omitempty"`
	LogBytes int64 `json:"log_bytes,omitempty"`
	// Recap, if any, is of the manifests just before this one.
	Recap *Recap `json:"recap,omitempty"`
	// Cursors are where each shard's log goes on, and Logged its bytes since the shard's image.
	Cursors []feed.Cursor `json:"cursors"`
	Logged  []int64       `json:"logged,omitempty"`
	// Revoked is the cluster's list of revoked tokens. It is nil without tokens, and in a backup of 1.0.0.
	Revoked revocation.Entries `json:"revoked,omitzero"`
	// TokenKeys are the public keys that the cluster took tokens of, in base64. There are none if nothing is revoked, or in a backup of 1.0.0.
	TokenKeys []string `json:"token_keys,omitempty"`
	// RevokedCertificates are nodes'. Backups below format 7 have none.
	RevokedCertificates pki.Certificates `json:"revoked_certificates,omitempty"`
}

// Boot is one life of a machine.
type Boot struct {
	ID string `json:"id"`
	// At is the cluster's time, less what the machine's boot clock showed then, in µs.
	At int64 `json:"at"`
}

// Image is a snapshot of one shard.
type Image struct {
	Shard uint32 `json:"shard"`
	feed.ImageHead
	// Stamp is that of its parts. The entries that follow it are in objects with none earlier than that or
	// LogStamp, and not in the first Skip of those in the log. Runs before that may be of a history that was undone.
	Stamp    uint64   `json:"stamp"`
	LogStamp uint64   `json:"log_stamp,omitempty"`
	Skip     int      `json:"skip,omitempty"`
	Parts    []string `json:"parts"`
	// Size is before compression.
	Size int64 `json:"size"`
	// LogTotal is the series' when the image was whole.
	LogTotal int64 `json:"log_total,omitempty"`
	// First means that no log leads to it from an earlier image.
	First bool `json:"first,omitempty"`
}

// Series is one folder of backups of one cluster.
type Series struct {
	Bucket        bucket.Bucket
	Cluster, Name string
	// Key is nil if the series is not encrypted.
	Key *Key
}

func (s Series) String() string { return path.Join(s.Cluster, s.Name) }

// Cut is what a manifest's name says.
type Cut struct {
	Name        string
	Time, Needs uint64
}

const nameTime = "20060102T150405.000000Z"

// Timestamp returns a cluster time as names have it. Those sort by time.
func Timestamp(micros uint64) string { return time.UnixMicro(int64(micros)).UTC().Format(nameTime) }

// Describe returns a cluster time as an operator reads and gives it.
func Describe(micros uint64) string {
	return time.UnixMicro(int64(micros)).UTC().Format("2006-01-02T15:04:05.000000Z")
}

// stampOf returns the time that a name starts with, or 0.
func stampOf(name string) uint64 {
	text, _, _ := strings.Cut(name, "-")
	t, err := time.Parse(nameTime, text)
	if err != nil {
		return 0
	}
	return uint64(t.UnixMicro())
}

func parseCut(name string) (c Cut, ok bool) {
	_, rest, _ := strings.Cut(name, "-")
	c = Cut{Name: name, Time: stampOf(name), Needs: stampOf(rest)}
	return c, c.Time != 0 && c.Needs != 0 && len(name) == 2*len(nameTime+"-")+2*hashSize
}

func (s Series) manifest(ctx context.Context, name string) (*Manifest, error) {
	data, err := s.get(ctx, cutsFolder, name)
	if err != nil {
		return nil, err
	}
	// Settings that are newer than the backup have their defaults.
	m := Manifest{Settings: cluster.DefaultSettings(), name: name}
	if err := json.Unmarshal(data, &m); err != nil || m.Version < oldestVersion || m.Version > version {
		return nil, errors.Join(fmt.Errorf("%v has a layout of version %d, and this program reads only %d to %d", s, m.Version, oldestVersion, version), err)
	}
	if m.Suffix != m.Format.Suffix() {
		return nil, fmt.Errorf("%v has format %d%s, and this program reads only %d to %s. Nothing was changed: use the version that wrote it",
			s, m.Format, m.Suffix, cluster.OldestFormat, cluster.NewestFormat.Name())
	}
	outside := func(image *Image) bool { return image == nil || int(image.Shard) >= m.Settings.Shards }
	if m.Cut != stampOf(name) || len(m.Cursors) != m.Settings.Shards || slices.ContainsFunc(m.Images, outside) {
		return nil, broken("the manifest %s of %v contradicts itself", name, s)
	}
	return &m, nil
}

// Cuts returns the series' cuts, oldest first. They include one whose manifest was saved, and is gone.
func (s Series) Cuts(ctx context.Context) (cuts []Cut, err error) {
	for _, folder := range []string{savedFolder, cutsFolder} {
		items, err := s.Bucket.List(ctx, path.Join(s.String(), folder))
		if err != nil {
			return nil, err
		}
		for _, item := range items {
			if c, ok := parseCut(item.Name); ok {
				cuts = append(cuts, c)
			}
		}
	}
	slices.SortFunc(cuts, func(a, b Cut) int { return cmp.Compare(a.Name, b.Name) })
	return slices.Compact(cuts), nil
}

// Latest returns the series' last manifest that is sound, or nil.
func (s Series) Latest(ctx context.Context) (*Manifest, error) {
	cuts, err := s.Cuts(ctx)
	for _, c := range slices.Backward(cuts) {
		if m, err := s.manifest(ctx, c.Name); !errors.Is(err, ErrBroken) {
			return m, err
		}
	}
	return nil, err
}

// Age returns how long ago a cut was saved, if the destination can tell.
func (s Series) Age(ctx context.Context, m *Manifest) (time.Duration, error) {
	return bucket.Age(ctx, s.Bucket, path.Join(s.String(), cutsFolder, m.name))
}

var clusterID = regexp.MustCompile(`^[A-Z2-7]{26}$`)

// ClusterID returns the id of the series' cluster. A folder that an operator has named does not tell it,
// so there it is "" if no manifest is sound.
func (s Series) ClusterID(ctx context.Context) (string, error) {
	if clusterID.MatchString(s.Cluster) {
		return s.Cluster, nil
	}
	m, err := s.Latest(ctx)
	if m == nil {
		return "", err
	}
	return m.Cluster, nil
}

func namesASeries(name string) bool {
	return name == Following || strings.HasPrefix(name, JobPrefix) || stampOf(name) != 0
}

func deadLink(name string) error {
	return fmt.Errorf("the link %s leads to no folder that can be read: bring its volume back, or remove it", name)
}

// AllSeries returns the series in a bucket, in order of name. One that an operator's link leads to as well comes only once.
func AllSeries(ctx context.Context, b bucket.Bucket, say func(string)) (all []Series, err error) {
	top, err := b.List(ctx, "")
	if err != nil {
		return nil, err
	}
	var clusters, aliases []bucket.Item
	for _, c := range top {
		switch isAlias := c.Link && !clusterID.MatchString(c.Name); {
		case isAlias && c.Folder:
			aliases = append(aliases, c)
		case isAlias:
			say(fmt.Sprintf("passing over the link %s, which leads to no folder that can be read", c.Name))
		case c.Folder:
			clusters = append(clusters, c)
		case c.Link:
			return nil, deadLink(c.Name)
		}
	}
	var seen []bucket.Item
	for i, c := range slices.Concat(clusters, aliases) {
		items, err := b.List(ctx, c.Name)
		if err != nil {
			return nil, err
		}
		for _, item := range items {
			switch {
			case !namesASeries(item.Name):
				if item.Link || clusterID.MatchString(item.Name) {
					say(fmt.Sprintf("passing over %s, which is not named as a series is", path.Join(c.Name, item.Name)))
				}
			case i >= len(clusters) && slices.ContainsFunc(seen, item.Same):
			case item.Folder:
				all, seen = append(all, Series{Bucket: b, Cluster: c.Name, Name: item.Name}), append(seen, item)
			case item.Link:
				return nil, deadLink(path.Join(c.Name, item.Name))
			}
		}
	}
	slices.SortFunc(all, func(a, b Series) int { return cmp.Compare(a.String(), b.String()) })
	return all, nil
}
