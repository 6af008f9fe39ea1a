//go:build !linux

package rig

import (
	"context"
	"errors"
	"net"
	"time"
)

var errNotLinux = errors.New("this needs Linux")

type (
	Firewall struct{}
	Gate     struct{}
	Volume   struct{}
	Regions  struct{}
)

func Isolate(context.Context) (int, error) { return 0, errNotLinux }
func IsolateTests()                        {}
func Isolated() bool                       { return false }

func NewFirewall() (*Firewall, error)  { return nil, errNotLinux }
func (*Firewall) Drop(...Flow) error   { return errNotLinux }
func (*Firewall) Reject(...Flow) error { return errNotLinux }
func (*Firewall) Heal() error          { return errNotLinux }

func NewGate() (*Gate, error)          { return nil, errNotLinux }
func ExecGated(string, []string) error { return errNotLinux }
func (*Gate) Address() string          { return "" }
func (*Gate) Set(SyncMode) int         { return 0 }
func (*Gate) Close() error             { return nil }

func NewVolume(string, int64) (*Volume, error) { return nil, errNotLinux }
func (*Volume) PowerOff() error                { return errNotLinux }
func (*Volume) PowerOn() error                 { return errNotLinux }
func (*Volume) Save() error                    { return errNotLinux }
func (*Volume) RollBack() error                { return errNotLinux }
func (*Volume) Fill() error                    { return errNotLinux }
func (*Volume) Free() error                    { return errNotLinux }
func (*Volume) Close() error                   { return nil }

func NewRegions(Routes) (*Regions, error)               { return nil, errNotLinux }
func (*Regions) Reroute([]time.Duration, float64) error { return errNotLinux }
func (*Regions) CutOff(int, bool)                       {}
func (*Regions) Enter(int) []string                     { return nil }
func (*Regions) In(int, func()) error                   { return errNotLinux }
func (*Regions) Close()                                 {}

func (*Regions) Dial(context.Context, int, string) (net.Conn, error) { return nil, errNotLinux }
