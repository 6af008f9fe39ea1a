package conformance

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

type release struct{ name, commit, languages string }

// releases has those whose libraries had an outbox. Go's files of the first two are in client/outbox/testdata.
var releases = []release{
	{"1.0.0", "cf9abb2", "java python typescript"},
	{"1.1.0", "50b458a6", "java python typescript"},
	{"format-5", "11942f21", "go java python typescript"},
	{"format-6", "1f5343d6", "go java python typescript"},
	{"format-7", "7f31f5b0", "go java python typescript"},
}

// TestOutboxesOfOlderReleases kills each older library with a result kept, a write in doubt and two behind it. Today's opens that file.
func TestOutboxesOfOlderReleases(t *testing.T) {
	withEach(t, releases, func(t *testing.T, older, newer string) {
		for _, at := range []moment{leaving, answered} {
			upgradeOutbox(t, newRig(t, older, time.Hour, 1), at, newer)
		}
	})
}

// withEach gives test the commands of each older driver, and of today's in its language.
func withEach(t *testing.T, releases []release, test func(t *testing.T, older, newer string)) {
	for _, release := range releases {
		for language := range strings.FieldsSeq(release.languages) {
			if !strings.Contains(*languages, language) {
				continue
			}
			t.Run(language+"/"+release.name, func(t *testing.T) {
				t.Parallel()
				_, newer := install(t, language)
				dir := t.TempDir()
				shell(t, dir, "git -C $CLIENTS/.. archive "+release.commit+" | tar -x; ln -s $CLIENTS/typescript/node_modules clients/typescript/")
				test(t, shell(t, dir, installs[language], "CLIENTS="+dir+"/clients"), newer)
			})
		}
	}
}

func upgradeOutbox(t *testing.T, r *rig, at moment, newer string) {
	settings, path := withOutbox(t)
	d, older := r.start(settings), r.command
	d.wait(d.put(parcel, "1"))
	d.do("forget", object{"number": 1})
	kept := d.wait(d.do("put", object{"key": parcel, "ops": collect("2"), "note": "stop 2"}).Number)
	r.network.setOnline(false)
	for n := 3; n <= 5; n++ {
		d.put(parcel, fmt.Sprint(n))
	}
	r.network.trap(at, d.kill)
	r.network.setOnline(true)
	_, replied := d.try("wait", object{"number": 3})
	require.False(t, replied)
	backup := copyOf(t, path)

	r.command = newer
	d = r.start(settings)
	again := d.wait(2)
	if kept.ID.Seal == 0 { // 1.1.0 had none.
		again.ID.Seal = 0
	}
	require.Equal(t, kept.ID, again.ID)
	require.Equal(t, "stop 2", again.Note)
	require.Equal(t, 6, d.put(parcel, "6"))
	for n := 2; n <= 6; n++ {
		requireApplied(t, d.wait(n), collected(n)...)
	}
	d.kill()
	if !strings.HasSuffix(t.Name(), "1.0.0") { // Its writes had no identity to be found by.
		requireApplied(t, r.start(backup).wait(5), collected(5)...)
	}
	r.requireStored(parcel, "1", "2", "3", "4", "5", "6")
	if strings.Contains(t.Name(), "format-") { // Its files are today's.
		return
	}

	r.command = older
	d, refused := r.tryStart(settings)
	if refused.Error == "" { // 1.0.0 opens a file of any version.
		refused, _ = d.ask("wait", object{"number": 6})
	}
	require.NotEmpty(t, refused.Error, "the older library would not see a write's id, and give it another")
}
