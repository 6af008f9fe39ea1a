package main

import (
	"os"
	"path/filepath"

	"github.com/goreleaser/nfpm/v2"
	"github.com/goreleaser/nfpm/v2/deb"
	"github.com/goreleaser/nfpm/v2/files"
)

// packDebian makes a package of the program, its systemd unit and the unit's settings.
func (r release) packDebian(arch string) error {
	source := func(name string) string { return filepath.Join(root, "deploy", "debian", name) }
	file := func(from, to string, mode os.FileMode) *files.Content {
		return &files.Content{Source: from, Destination: to, FileInfo: &files.ContentFileInfo{Mode: mode, MTime: stamp}}
	}
	settings := file(source("waybill.env"), "/etc/waybill/waybill.env", 0o644)
	settings.Type = files.TypeConfigNoReplace

	info := nfpm.WithDefaults(&nfpm.Info{
		Name:        "waybill",
		Arch:        arch,
		Version:     r.version,
		Section:     "database",
		Maintainer:  "The Waybill authors <waybill@parcelwise.example>",
		Description: "Sharded, replicated store in which every retry is applied exactly once",
		License:     "Apache-2.0",
		MTime:       stamp,
		Overridables: nfpm.Overridables{
			Depends: []string{"passwd"}, // for useradd
			Scripts: nfpm.Scripts{PreInstall: source("preinst"), PostInstall: source("postinst"), PreRemove: source("prerm")},
			Contents: files.Contents{
				file(r.program(arch), "/usr/bin/waybill", 0o755),
				file(source("waybill.service"), "/usr/lib/systemd/system/waybill.service", 0o644),
				file(filepath.Join(root, "LICENSE"), "/usr/share/doc/waybill/copyright", 0o644),
				settings,
			},
		},
	})
	return create(r.debian(arch), func(to *os.File) error { return deb.Default.Package(info, to) })
}
