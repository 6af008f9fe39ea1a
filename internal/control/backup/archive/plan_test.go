package archive

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/control/backup/bucket"
)

// late fails to give one object in time.
type late struct {
	bucket.Bucket
	name string
}

func (b late) Get(ctx context.Context, name string) ([]byte, error) {
	if strings.HasSuffix(name, b.name) {
		return nil, context.DeadlineExceeded
	}
	return b.Bucket.Get(ctx, name)
}

// The newest manifest says where the old cluster may still run.
func TestATimeOutOnTheNewestManifestIsNoDamage(t *testing.T) {
	s := newScribe(t)
	s.image(0, 4, 5, true)
	s.run(0, 5, 10)
	s.cut(9)
	s.run(0, 6, 20)
	newest := s.cut(19)
	cuts, err := s.Cuts(t.Context())
	require.NoError(t, err)
	s.Bucket = late{s.Bucket, newest.Name}
	_, err = s.Plan(t.Context(), cuts, 9)
	require.ErrorIs(t, err, context.DeadlineExceeded)
}
