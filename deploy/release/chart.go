package main

import (
	"path/filepath"

	"helm.sh/helm/v4/pkg/chart/v2/loader"
	chartutil "helm.sh/helm/v4/pkg/chart/v2/util"
)

var chartDir = filepath.Join(root, "deploy", "helm", "waybill")

// packChart packs the Helm chart, with the release's version for its own and its image's.
func (r release) packChart() error {
	chart, err := loader.LoadDir(chartDir)
	if err != nil {
		return err
	}
	chart.Metadata.Version, chart.Metadata.AppVersion = r.version, r.version
	_, err = chartutil.Save(chart, r.dir)
	return err
}
