package main

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/parcelwise/waybill/internal/control/diagnosis"
)

// mostLines bounds the keys, the clients, and the disks that are not urgent. With --json there are more.
const mostLines = 3

func printDiagnosis(w io.Writer, d diagnosis.Diagnosis) {
	printSources(w, "busy key", d.Keys, d.Rate)
	printSources(w, "busy client", d.Clients, d.Rate)
	for i, p := range d.Places {
		if p.Slow {
			fmt.Fprintf(w, "writes wait\t%s: median %s, p99 %s\n", describePlace(p), milliseconds(p.Median), milliseconds(p.P99))
		} else if p.Distant {
			fmt.Fprintf(w, "writes wait\tfor the distance between zones, which is no fault: %s on the %s\n", milliseconds(p.Median), describePlace(p))
		} else if i == 0 {
			fmt.Fprintln(w, "writes wait\tnowhere for long")
		}
	}
	if d.MoreSlow > 0 {
		fmt.Fprintf(w, "writes wait\tin at least %d more places\n", d.MoreSlow)
	}
	for i, disk := range d.Disks {
		if i >= mostLines && !disk.Urgent {
			fmt.Fprintf(w, "disk\t%d more, none of them urgent: see --json\n", len(d.Disks)-i)
			break
		}
		fmt.Fprintf(w, "disk\t%s is %.0f%% full, with %s free; %s\n", disk.Node, 100*disk.Used(), humanize.Bytes(disk.Free), describeForecast(disk))
	}
	if len(d.Silent) > 0 {
		fmt.Fprintf(w, "unknown\tthe load, waits and disks of %s\n", strings.Join(d.Silent, ","))
	}
}

func printSources(w io.Writer, label string, sources []diagnosis.Source, total float64) {
	for _, s := range sources[:min(len(sources), mostLines)] {
		if s.Rate < total/100 {
			return
		}
		fmt.Fprintf(w, "%s\t%s: %.0f requests/s, %.0f%% of all", label, harmless(s.Name), s.Rate, 100*s.Rate/total)
		if len(s.Clients) > 0 {
			fmt.Fprintf(w, "; %.0f%% from %s", 100*s.Clients[0].Rate/s.Rate, harmless(s.Clients[0].Name))
		}
		fmt.Fprintln(w)
	}
}

func describePlace(p diagnosis.Place) string {
	if p.Kind == diagnosis.Link {
		return "link between " + strings.Join(p.Nodes, " and ")
	}
	return fmt.Sprintf("%s on %s", p.Kind, strings.Join(p.Nodes, ","))
}

func milliseconds(seconds float64) string { return fmt.Sprintf("%.0f ms", 1000*seconds) }

func describeForecast(disk diagnosis.Disk) string {
	span := func(seconds float64) string {
		return strings.TrimSpace(humanize.RelTime(time.Unix(0, 0), time.Unix(int64(seconds), 0), "", ""))
	}
	switch {
	case disk.Over == 0:
		return "no forecast yet"
	case disk.FullIn == 0:
		return "not filling"
	}
	return fmt.Sprintf("full in %s, going by the last %s", span(disk.FullIn), span(disk.Over))
}
