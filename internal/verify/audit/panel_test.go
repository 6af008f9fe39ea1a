package audit_test

import (
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/parcelwise/waybill/internal/verify/audit"
	"github.com/parcelwise/waybill/internal/verify/trace"
)

// scatter deals a story's exchanges and faults to a directory for each host.
func (s *story) scatter(t *testing.T, hosts int) (dirs []string) {
	for host := range hosts {
		dirs = append(dirs, t.TempDir())
		w, err := trace.Create(dirs[host], "story", trace.Header{Shards: 7, Window: time.Minute, KeepOutcomes: time.Hour, ClockError: s.clockError})
		require.NoError(t, err)
		for i := host; i < len(s.exchanges); i += hosts {
			w.Record(*s.exchanges[i])
		}
		for i := hosts - 1 - host; i < len(s.faults); i += hosts {
			w.Fault(s.faults[i])
		}
		require.NoError(t, w.Close())
	}
	return dirs
}

func auditOnHosts(t *testing.T, dirs []string) (*audit.Report, error) {
	var addrs []string
	var listeners []net.Listener
	for range dirs {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		defer listener.Close()
		addrs, listeners = append(addrs, listener.Addr().String()), append(listeners, listener)
	}
	reports := make([]*audit.Report, len(dirs))
	var group errgroup.Group
	for i, dir := range dirs {
		group.Go(func() (err error) {
			reports[i], err = audit.Run(t.Context(), []string{dir}, audit.Options{Workers: 2, Hosts: addrs, Host: i, Listener: listeners[i]})
			return err
		})
	}
	err := group.Wait()
	return reports[0], err
}

func TestSeveralHostsFindWhatOneDoes(t *testing.T) {
	all := []*story{randomStory(1, true, -1, 1), randomStory(2, false, 100, 0), randomStory(3, false, 200, 2)}
	for _, c := range stories {
		all = append(all, new(story))
		c.tell(all[len(all)-1], true)
	}
	for i, s := range all {
		s.faults = append(s.faults, trace.Fault{Kind: "pause", Start: ms(50), End: ms(90)})
		dirs := s.scatter(t, 3)
		alone, err := audit.Run(t.Context(), dirs, audit.Options{Workers: 2})
		require.NoError(t, err)
		shared, err := auditOnHosts(t, dirs)
		require.NoError(t, err)

		require.Equal(t, alone.Counts, shared.Counts, "story %d", i)
		require.Equal(t, alone.Waits, shared.Waits, "story %d", i)
		require.Len(t, shared.Impacts, len(alone.Impacts))
		for p, want := range alone.Verdicts {
			got := shared.Verdicts[p]
			require.Len(t, got.Examples, len(want.Examples))
			got.Examples, want.Examples = nil, nil
			require.Equal(t, want, got, "story %d", i)
		}
	}
}

func TestAHostThatFailsVoidsTheAudit(t *testing.T) {
	dirs := randomStory(1, false, -1, 1).scatter(t, 3)
	unfinished := `{"header":{"shards":7}}` + "\n" + `{"kind":"call","se`
	require.NoError(t, os.WriteFile(filepath.Join(dirs[2], "bad.jsonl"), []byte(unfinished), 0o644))
	report, err := auditOnHosts(t, dirs)
	require.Error(t, err)
	require.Nil(t, report)
}
