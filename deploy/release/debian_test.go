package main

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

const privateSystem = `
mount -t tmpfs scratch "$1"
for dir in etc usr var; do
  mkdir "$1/$dir" "$1/$dir.work"
  mount -t overlay overlay -o "lowerdir=/$dir,upperdir=$1/$dir,workdir=$1/$dir.work" /$dir
done
mount -t tmpfs run /run
`

// There is no systemd here to ask, so the script starts the node as the unit says to.
const installAndRun = privateSystem + `
dpkg --install "$2"
waybill version
systemd-analyze verify waybill.service

sed -i -E 's/10\.0\.0\./'$3'/g; s/,n2=.*//; /CERTS/d; $a WAYBILL_REPLICAS=1' /etc/waybill/waybill.env
unit() { sed -n "s/^$1=//p" /usr/lib/systemd/system/waybill.service; }
install -d -o $(unit User) -m $(unit StateDirectoryMode) /var/lib/$(unit StateDirectory)
install -d -o $(unit User) -m $(unit RuntimeDirectoryMode) /run/$(unit RuntimeDirectory)
env -i $(unit Environment) $(grep '^[A-Z]' $(unit EnvironmentFile)) \
  $(command -v setpriv) --reuid $(unit User) --regid $(unit User) --clear-groups $(unit ExecStart) &
trap 'kill $! 2>/dev/null || true' EXIT
export WAYBILL_ADDR=${3}1:7400
curl -s --retry 60 --retry-delay 1 --retry-connrefused $WAYBILL_ADDR/livez
waybill init
waybill add parcel/1Z9 cod_cents 4000
kill $!; wait $!
ls /run/$(unit RuntimeDirectory)/mark-*

dpkg --purge waybill
test ! -e /usr/bin/waybill
echo "kept: $(ls /var/lib/waybill | xargs)"
`

func TestPackageInstallsRunsAndLeavesTheData(t *testing.T) {
	output := run(t, inPrivate(t, installAndRun, t.TempDir(), built.debian(runtime.GOARCH), someNetwork()))
	require.Contains(t, output, "waybill "+built.version+" (")
	require.Contains(t, output, "APPLIED  total 4000")
	require.Regexp(t, `kept: .*\bdata\b`, output)
}

// A stand-in for systemctl says that the node runs while /run/running is there.
const upgradeFromOld = privateSystem + `
mkdir -p /run/systemd/system /run/old/DEBIAN
printf '#!/bin/sh\n[ "$1" != is-active ] || [ -e /run/running ]\n' >/usr/local/sbin/systemctl
chmod +x /usr/local/sbin/systemctl
export PATH=/usr/local/sbin:$PATH
printf 'Package: waybill\nVersion: %s\nArchitecture: all\nMaintainer: none\nDescription: old\n' "$3" >/run/old/DEBIAN/control
dpkg-deb --build /run/old /run/old.deb
dpkg --install /run/old.deb

touch /run/running
dpkg --install "$2" || echo "refused, and still $(dpkg-query --show --showformat '${Version}' waybill)"
rm /run/running
dpkg --install "$2"
touch /run/running
dpkg --install "$2"
`

func TestPackageReplacesAnOldNodeOnlyOnceThatIsStopped(t *testing.T) {
	for _, old := range []string{"1.1.0", "1.2.0"} {
		output := run(t, inPrivate(t, upgradeFromOld, t.TempDir(), built.debian(runtime.GOARCH), old))
		require.Contains(t, output, "can't be upgraded node by node")
		require.Contains(t, output, "refused, and still "+old)
	}
}
