// Command parts gives the load of bench/parts to PostgreSQL, with a primary and two standbys on this machine.
// PostgreSQL locks both rows of a write alike, so one figure stands for the shapes "with" and "hot-part".
package main

import (
	"context"
	"errors"
	"flag"
	"log"

	"github.com/parcelwise/waybill/bench/internal/transfers"
	"github.com/parcelwise/waybill/bench/peers/host"
	"github.com/parcelwise/waybill/bench/peers/system"
)

var (
	cpus  = flag.String("server-cpus", "0-11", "pin the servers to these CPUs")
	conns = flag.String("conns", "32", "connections")
	batch = flag.String("batch", "1", "the most writes in a transaction. Above 1, each connection has its own busy records")
	delay = flag.String("commit-delay", "0", "the servers' commit_delay, in microseconds")
	load  = transfers.Flags()
)

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func run() error {
	load.Shape = "with"
	settings := system.Settings{"conns": "", "batch": "", "--wal_init_zero": "off", "--commit_delay": *delay}
	if err := errors.Join(settings.Set("conns", *conns), settings.Set("batch", *batch)); err != nil {
		return err
	}
	dir, remove, err := host.Scratch("/var/tmp")
	if err != nil {
		return err
	}
	trial := system.Trial{Settings: settings, Dir: dir, ServerCPUs: *cpus}
	return errors.Join(system.PostgresTransfers(context.Background(), trial, load), remove())
}
