package rig_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/drill/rig"
)

// The test program doubles as the gated process, and isolates itself if it can.
func TestMain(m *testing.M) {
	switch {
	case len(os.Args) == 4 && os.Args[1] == "gated":
		fmt.Print(rig.ExecGated(os.Args[2], []string{os.Args[0], "sync", os.Args[3]}))
		return
	case len(os.Args) == 3 && os.Args[1] == "sync":
		fmt.Print("sync: ", syncPath(os.Args[2]))
		return
	case !rig.Isolated():
		if code, err := rig.Isolate(context.Background()); err == nil {
			os.Exit(code)
		}
	}
	m.Run()
}

func syncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return file.Sync()
}

func TestFirewallDropsInSilence(t *testing.T) {
	firewall, err := rig.NewFirewall()
	if err != nil {
		t.Skip(err)
	}
	listener, err := net.Listen("tcp", "127.0.1.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dial := func(from string, patience time.Duration) error {
		dialer := net.Dialer{Timeout: patience, LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}
		conn, err := dialer.Dial("tcp", listener.Addr().String())
		if err == nil {
			conn.Close()
		}
		return err
	}
	to := netip.MustParseAddrPort(listener.Addr().String())
	require.NoError(t, firewall.Drop(rig.Flow{From: netip.MustParseAddr("127.0.1.2"), To: to.Addr(), ToPort: to.Port()}))
	require.ErrorContains(t, dial("127.0.1.2", 200*time.Millisecond), "timeout")
	require.NoError(t, dial("127.0.1.3", time.Minute))
	require.NoError(t, firewall.Heal())
	require.NoError(t, dial("127.0.1.2", time.Minute))
}

func TestFirewallRejectsOneSideAndSilencesTheOther(t *testing.T) {
	firewall, err := rig.NewFirewall()
	if err != nil {
		t.Skip(err)
	}
	dial := func(from, to netip.Addr, patience time.Duration) error {
		listener, err := net.Listen("tcp", to.String()+":0")
		require.NoError(t, err)
		defer listener.Close()
		dialer := net.Dialer{Timeout: patience, LocalAddr: &net.TCPAddr{IP: from.AsSlice()}}
		conn, err := dialer.Dial("tcp", listener.Addr().String())
		if err == nil {
			conn.Close()
		}
		return err
	}
	peer, victim := netip.MustParseAddr("127.0.1.1"), netip.MustParseAddr("127.0.1.2")
	require.NoError(t, firewall.Reject(rig.Flow{From: peer, To: victim}))
	require.ErrorIs(t, dial(peer, victim, time.Minute), syscall.ECONNREFUSED)
	require.ErrorContains(t, dial(victim, peer, 200*time.Millisecond), "timeout")
	require.NoError(t, firewall.Heal())
	require.NoError(t, dial(peer, victim, time.Minute))
}

func TestGateStallsAndFailsSyncs(t *testing.T) {
	gate, err := rig.NewGate()
	require.NoError(t, err)
	defer gate.Close()
	dir := t.TempDir()
	sync := func() string {
		output, _ := exec.Command(os.Args[0], "gated", gate.Address(), dir).Output()
		return string(output)
	}
	if got := sync(); got != "sync: <nil>" {
		require.Contains(t, got, "seccomp")
		t.Skip(got)
	}
	gate.Set(rig.Fail)
	require.Contains(t, sync(), syscall.EIO.Error())
	require.Equal(t, 1, gate.Set(rig.Stall))

	done := make(chan string, 1)
	go func() { done <- sync() }()
	require.Eventually(t, func() bool { return gate.Set(rig.Stall) > 0 }, time.Minute, 10*time.Millisecond)
	require.Empty(t, done)
	gate.Set(rig.Pass)
	require.Equal(t, "sync: <nil>", <-done)
}

func TestVolumeLosesOnlyWhatWasNotSynced(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "disk")
	volume, err := rig.NewVolume(dir, 64<<20)
	if err != nil {
		t.Skip(err)
	}
	// Direct writes need aligned memory.
	block, err := syscall.Mmap(-1, 0, 4096, syscall.PROT_READ|syscall.PROT_WRITE, syscall.MAP_ANON|syscall.MAP_PRIVATE)
	require.NoError(t, err)
	path := filepath.Join(dir, "log")
	write := func(text string, flags int) {
		file, err := os.OpenFile(path, os.O_CREATE|os.O_WRONLY|flags, 0o644)
		require.NoError(t, err)
		copy(block, text)
		_, err = file.Write(block)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	for _, flags := range []int{0, syscall.O_DIRECT} {
		write("synced", flags)
		require.NoError(t, errors.Join(syncPath(path), syncPath(dir)))
		write("cached", flags)
		require.NoError(t, volume.PowerOff())
		require.NoError(t, volume.PowerOn())
		left, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, "synced", string(left[:6]))
	}

	require.NoError(t, volume.Fill())
	require.ErrorIs(t, os.WriteFile(path, make([]byte, 1<<20), 0o644), syscall.ENOSPC)
	require.NoError(t, volume.Free())
	require.NoError(t, os.WriteFile(path, make([]byte, 1<<20), 0o644))
	require.NoError(t, volume.Close())
}
