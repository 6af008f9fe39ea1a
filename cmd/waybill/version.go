package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
)

// version is set by a release's build. Other builds have what the go tool made of Git's tags.
var version string

// build says which program this is.
type build struct {
	Version  string `json:"version"`
	Go       string `json:"go"`
	Platform string `json:"platform"`
	Cgo      bool   `json:"cgo"`
}

func thisBuild() build {
	b := build{Version: "(devel)", Go: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if info, ok := debug.ReadBuildInfo(); ok {
		b.Version = cmp.Or(version, info.Main.Version)
		for _, setting := range info.Settings {
			b.Cgo = b.Cgo || setting == debug.BuildSetting{Key: "CGO_ENABLED", Value: "1"}
		}
	}
	return b
}

func (b build) String() string {
	linking := "static"
	if b.Cgo {
		linking = "cgo"
	}
	return fmt.Sprintf("%s (%s, %s, %s)", b.Version, b.Go, b.Platform, linking)
}

func (b build) metric() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name:        "waybill_build_info",
		Help:        "Always 1. The label says which version runs.",
		ConstLabels: prometheus.Labels{"version": b.Version},
	}, func() float64 { return 1 })
}

func newVersionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "version", Short: "Print this program's version", Args: exactArgs(0)}
	asJSON := cmd.Flags().Bool("json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		if *asJSON {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(thisBuild())
		}
		_, err := fmt.Fprintln(cmd.OutOrStdout(), "waybill", thisBuild())
		return err
	}
	return cmd
}
