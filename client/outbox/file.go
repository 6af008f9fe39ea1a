package outbox

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/bbolt"
	bbolterrors "go.etcd.io/bbolt/errors"
)

// Entries are keyed by their numbers, and move from the first bucket to the second.
var (
	unsettledBucket = []byte("unsettled")
	settledBucket   = []byte("settled")
	tallyBucket     = []byte("tally")
	tallyKey        = []byte("tally")
)

const (
	fileFormat = 1
	// batchDelay lets the writes in flight share their syncs.
	batchDelay = time.Millisecond
)

// file is the outbox's disk. A change is synced when its method returns.
type file struct{ db *bbolt.DB }

// tally sums up the file, and changes in the same transactions as the entries.
type tally struct {
	Format             int
	Last               uint64
	Unsettled, Settled int
	Bytes              int
}

// view is a transaction with its buckets at hand.
type view struct {
	unsettled, settled *bbolt.Bucket
	tally
}

func openFile(path string) (*file, error) {
	db, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: time.Second})
	if errors.Is(err, bbolterrors.ErrTimeout) {
		return nil, errors.New("it is already open, perhaps in another process")
	} else if err != nil {
		return nil, err
	}
	db.MaxBatchDelay = batchDelay
	// This commits even if nothing is new. A killed process may have left an id
	// that can be read but is not synced, and no copy may leave under such an id.
	if err := errors.Join(db.Update(prepare), syncDir(filepath.Dir(path))); err != nil {
		db.Close()
		return nil, err
	}
	return &file{db: db}, nil
}

func prepare(tx *bbolt.Tx) error {
	if tx.Bucket(tallyBucket) != nil {
		_, err := viewOf(tx)
		return err
	}
	for _, name := range [][]byte{unsettledBucket, settledBucket, tallyBucket} {
		if _, err := tx.CreateBucket(name); err != nil {
			return err
		}
	}
	return store(tx.Bucket(tallyBucket), tallyKey, tally{Format: fileFormat})
}

// syncDir saves the file's name, which bbolt leaves to its caller.
func syncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

func viewOf(tx *bbolt.Tx) (*view, error) {
	v := &view{unsettled: tx.Bucket(unsettledBucket), settled: tx.Bucket(settledBucket)}
	if err := json.Unmarshal(tx.Bucket(tallyBucket).Get(tallyKey), &v.tally); err != nil {
		return nil, err
	}
	if v.Format != fileFormat {
		return nil, fmt.Errorf("the file has format %d, and this version reads %d", v.Format, fileFormat)
	}
	return v, nil
}

func (f *file) read(do func(*view) error) error {
	return f.db.View(func(tx *bbolt.Tx) error {
		v, err := viewOf(tx)
		if err != nil {
			return err
		}
		return do(v)
	})
}

// change may call do more than once, and keeps only the last call's changes.
func (f *file) change(do func(*view) error) error {
	return f.db.Batch(func(tx *bbolt.Tx) error {
		v, err := viewOf(tx)
		if err != nil {
			return err
		}
		if err := do(v); err != nil {
			return err
		}
		return store(tx.Bucket(tallyBucket), tallyKey, v.tally)
	})
}

func keyOf(number uint64) []byte { return binary.BigEndian.AppendUint64(nil, number) }

func numberOf(key []byte) uint64 { return binary.BigEndian.Uint64(key) }

func store(bucket *bbolt.Bucket, key []byte, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return bucket.Put(key, encoded)
}

func decode(key, value []byte) (e entry, err error) {
	if err := json.Unmarshal(value, &e); err != nil {
		return e, fmt.Errorf("outbox: write %d is damaged: %w", numberOf(key), err)
	}
	return e, nil
}
