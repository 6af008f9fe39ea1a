package backup

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/parcelwise/waybill/internal/base/sleep"
	"github.com/parcelwise/waybill/internal/control/backup/desk"
)

// One worker of a backup leads: it follows the log, makes the cuts, and says which images are wanted. To lead is the
// job's last piece, so another worker takes over if it dies. Two that lead at once make two lines of manifests, each sound.

// A notice is what the leader tells the other workers.
type notice struct {
	// Mark is in its destination, and Key is the fingerprint of its key.
	Mark string `json:"mark"`
	Key  string `json:"key,omitempty"`
	// Stamp is for the images that are begun now.
	Stamp  uint64       `json:"stamp"`
	Wanted []desk.Claim `json:"wanted,omitempty"`
}

var errDeposed = errors.New("another worker has taken over the cuts")

func (t *taker) leadPiece() uint32 { return uint32(len(t.shards)) }

func (t *taker) awaitLead(ctx context.Context) error {
	for {
		granted, err := t.crew.request(ctx, desk.Request{Wants: []desk.Claim{{Piece: t.leadPiece()}}, Most: 1})
		switch {
		case len(granted) > 0:
			return nil
		case err == nil:
			if err := t.readNotice(ctx); t.note(err) {
				return err
			}
		case t.troubled(err, time.Since(t.crew.answeredAt())):
			return err
		}
		if err := sleep.For(ctx, retryPause); err != nil {
			return err
		}
	}
}

func (t *taker) troubled(err error, since time.Duration) (giveUp bool) {
	return t.note(err) || !t.Follow && afterAnOutage(err, since)
}

// keepLead returns once another worker leads.
func (t *taker) keepLead(ctx context.Context) error {
	for !t.crew.lost(t.leadPiece()) {
		if err := sleep.For(ctx, retryPause); err != nil {
			return err
		}
	}
	return errDeposed
}

// readNotice heeds only a leader that could use this worker's images.
func (t *taker) readNotice(ctx context.Context) error {
	var n notice
	if posted := t.crew.notice(); posted != nil {
		if err := json.Unmarshal(posted, &n); err != nil {
			return err
		}
	}
	if n.Mark != "" && n.Mark != t.mark {
		if n.Key != t.Key.Fingerprint() {
			return final{fmt.Errorf("the other workers of the job %s do not have the same --key-file", t.Job)}
		}
		if err := t.series.FindMark(ctx, n.Mark); errors.Is(err, fs.ErrNotExist) {
			return final{fmt.Errorf("the other workers of the job %s write to another place than this one's --to", t.Job)}
		} else if err != nil {
			return destination(err)
		}
		t.mark = n.Mark
		t.Say("another worker makes the cuts; this one takes images, and stands by")
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.told = n
	return nil
}

// postNotice is the leader's.
func (t *taker) postNotice(ctx context.Context) error {
	if t.Job == "" {
		return nil
	}
	if t.mark == "" {
		mark := rand.Text()
		if err := t.series.Mark(ctx, mark); err != nil {
			return destination(err)
		}
		t.mark = mark
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	posted, err := json.Marshal(notice{Mark: t.mark, Key: t.Key.Fingerprint(), Stamp: t.stamp, Wanted: t.wantedImages(false)})
	t.crew.post(posted)
	return err
}
