package main

import (
	"encoding/json"
	"fmt"
	"runtime"
	"runtime/debug"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/spf13/cobra"
)

// version is that of the newest entry in CHANGELOG.md. A release's build may set another, such as a candidate's.
var version = "1.5.0"

// build says which program this is.
type build struct {
	Version  string `json:"version"`
	Commit   string `json:"commit,omitempty"` // if built in a Git checkout
	Go       string `json:"go"`
	Platform string `json:"platform"`
	Cgo      bool   `json:"cgo"`
}

func thisBuild() build {
	b := build{Version: version, Go: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH}
	if info, ok := debug.ReadBuildInfo(); ok {
		for _, setting := range info.Settings {
			switch setting.Key {
			case "CGO_ENABLED":
				b.Cgo = setting.Value == "1"
			case "vcs.revision":
				b.Commit = setting.Value
			}
		}
	}
	return b
}

func (b build) String() string {
	linking := "static"
	if b.Cgo {
		linking = "cgo"
	}
	details := fmt.Sprintf("%s, %s, %s", b.Go, b.Platform, linking)
	if b.Commit != "" {
		details += fmt.Sprintf(", commit %.7s", b.Commit)
	}
	return fmt.Sprintf("%s (%s)", b.Version, details)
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
