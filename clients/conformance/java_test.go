package conformance

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestJavaOutlastsItsResolver gives the node's name a dead address before its own. Then the name is missing, and then a look-up hangs.
// The JVM takes all names from a file, and keeps no answer.
func TestJavaOutlastsItsResolver(t *testing.T) {
	if !strings.Contains(*languages, "java") {
		t.Skip("each language has its own resolver")
	}
	t.Parallel()
	const name = "example.com" // The proxies' certificate has it.
	_, driver := install(t, "java")
	hosts := filepath.Join(t.TempDir(), "hosts")
	r := newRig(t, strings.Replace(driver, "java ", "java -Dsun.net.inetaddr.ttl=0 -Dsun.net.inetaddr.negative.ttl=0 -Djdk.net.hosts.file="+hosts+" ", 1), time.Hour, 1)
	d := r.start(object{"nodes": []string{strings.Replace(r.network.urls()[0], "127.0.0.1", name, 1)}, "timeout_ms": 8000})
	for i, change := range []func() error{
		func() error { return os.WriteFile(hosts, []byte("127.0.0.2 "+name+"\n127.0.0.1 "+name+"\n"), 0o600) },
		func() error { return os.Remove(hosts) },
		func() error { return syscall.Mkfifo(hosts, 0o600) },
	} {
		require.NoError(t, change())
		r.network.comeBack()
		requireApplied(t, d.write(parcel, collect("")...), collected(i+1)...)
	}
}
