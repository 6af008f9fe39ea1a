package test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// disastersAfterTheBackups goes on where the page on backups ends. It stops that page's cluster and its continuous
// backup, restores into four nodes, and recovers those from two lost disks. They stay on their machine, so the
// recovery must not ask for --old-machines-off.
const disastersAfterTheBackups = `
running=$(jobs -p)
kill $running
for pid in $running; do wait $pid; done

trap 'kill $(jobs -p); wait' EXIT
waybill dev --dir new --nodes 4 --port 7500 --window 30s >new.log 2>&1 &
until [ -f new/cluster.json ]; do kill -0 $!; sleep 0.1; done
export WAYBILL_ADDR=127.0.0.1:7500
waybill restore --from backups
waybill get parcel/1Z9

for node in 1 2; do
  pid=$(jq ".nodes[$node].pid" new/cluster.json)
  kill -9 $pid
  while kill -0 $pid 2>/dev/null; do sleep 0.1; done
done
for node in 1 2; do
  mv new/n$((node + 1)) lost$node
  $(jq -r ".nodes[$node].argv | join(\" \")" new/cluster.json) --log-level error &
done
until waybill status | grep -q '4 up'; do sleep 0.1; done
waybill shard recover
waybill shard recover --accept-loss
waybill get parcel/1Z9
`

const outputOfTheDisasters = `the cluster serves
4000
survives; writes from ...
Nothing was changed: give --accept-loss to revive them
all shards serve
4000`

// TestBackupPage runs the commands of the page as they stand, but on free ports, and then uses the backups.
func TestBackupPage(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("jq"); err != nil {
		t.Skip("the page needs jq")
	}
	ports, err := devcluster.ReservePorts(7)
	require.NoError(t, err)
	defer ports.Release()
	page, err := os.ReadFile("../docs/operators/backup.md")
	require.NoError(t, err)
	text := fmt.Sprintf("%s```sh\n%s```\n```text\n%s```", page, disastersAfterTheBackups, outputOfTheDisasters)
	text = strings.NewReplacer("7400", fmt.Sprint(ports.First), "7500", fmt.Sprint(ports.First+30)).Replace(text)
	runPage(t, "", codeBlock.FindAllStringSubmatch(text, -1))
}
