package store

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/base/codec"
)

func TestAKeyOfDigitsKeepsAnyOtherByteInAnyPlace(t *testing.T) {
	t.Parallel()
	const whole = "parcel/9081726354"
	for repeated := range len(whole) {
		for at := repeated; at < len(whole); at++ {
			for other := range 256 {
				key := []byte(whole)
				key[at] = byte(other)
				r := codec.NewReader(appendKey(nil, key[:repeated], key))
				require.Equal(t, key, readKey([]byte(whole[:repeated]), &r))
				require.False(t, r.More() || r.Err() != nil)
			}
		}
	}
	require.Len(t, appendKey(nil, []byte("parcel/9"), []byte("parcel/90817263")), 2+4)
}
