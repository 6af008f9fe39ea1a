package outbox_test

import (
	"bytes"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/client/outbox"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

func damage(t *testing.T, path string, how func([]byte) []byte) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, how(data), 0o600))
}

func otherAmount(data []byte) []byte { return bytes.ReplaceAll(data, []byte("4000"), []byte("5000")) }

func TestDamageToOneFileChangesNothing(t *testing.T) {
	t.Parallel()
	addrs := startCluster(t, devcluster.Config{Nodes: 1}).Addresses()
	for name, how := range map[string]func([]byte) []byte{
		"amount": otherAmount,
		"id":     func(data []byte) []byte { return bytes.ReplaceAll(data, []byte("scanner-17"), []byte("scanner-16")) },
		"cut":    func(data []byte) []byte { return data[:bytes.Index(data, []byte("scanner-17"))] },
		"empty":  func([]byte) []byte { return nil },
	} {
		for _, suffix := range []string{"", ".copy"} {
			config := configFor(t, addrs...)
			id := strand(t, config, name+suffix, true)
			damage(t, config.Path+suffix, how)
			box := open(t, config)
			require.Equal(t, id, requireTotal(t, box, 1, 4000).ID)
			requireTotal(t, box, 2, 8000)
		}
	}
}

func TestDamageToBothFilesIsAnError(t *testing.T) {
	config := configFor(t, "nowhere:1")
	config.Client.Dialer = noNetwork
	box := open(t, config)
	collect(t, box, "parcel")
	require.NoError(t, box.Close())
	damage(t, config.Path, otherAmount)
	damage(t, config.Path+".copy", otherAmount)
	_, err := outbox.Open(config)
	require.ErrorIs(t, err, outbox.ErrDamaged)
}

func TestTheFileShrinksAndKeepsWhatIsNotForgotten(t *testing.T) {
	t.Parallel()
	config := configFor(t, startCluster(t, devcluster.Config{Nodes: 1}).Addresses()...)
	box := open(t, config)
	addrs := config.Client.Addrs
	config.Client.Addrs, addrs[0] = []string{addrs[0]}, "reused:1" // The outbox has its own copy.
	requireTotal(t, box, collect(t, box, "parcel"), 4000)
	for range 20 {
		number, err := box.Put(outbox.Write{Key: "large", Ops: []client.Op{client.Append("log", strings.Repeat("x", 50_000))}})
		require.NoError(t, err)
		require.NoError(t, await(t, box, number).Err)
		require.NoError(t, box.Forget(number))
	}
	require.NoError(t, box.Close())
	info, err := os.Stat(config.Path)
	require.NoError(t, err)
	require.Less(t, info.Size(), int64(500_000))

	box = open(t, config)
	requireTotal(t, box, 1, 4000)
	require.EqualValues(t, 22, collect(t, box, "parcel"))
}
