package bucket

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

func TestOneWorkersDeleteFailsNoPutOfAnother(t *testing.T) {
	b := directory(t.TempDir())
	require.NoError(t, b.Put(t.Context(), "series/data", nil))
	var workers errgroup.Group
	for worker := range 2 {
		workers.Go(func() (err error) {
			name := fmt.Sprint("series/offers/", worker)
			for i := 0; i < 500 && err == nil; i++ {
				err = errors.Join(b.Put(t.Context(), name, nil), b.Delete(t.Context(), name))
			}
			return err
		})
	}
	require.NoError(t, workers.Wait())
}
