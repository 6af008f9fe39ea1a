package conformance

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TestOutboxesOfOtherLanguages gives each library the files of the others. It would not see their ids, and so must refuse them untouched.
func TestOutboxesOfOtherLanguages(t *testing.T) {
	t.Parallel()
	r, drivers := newRig(t, "", time.Hour, 1), map[string]string{}
	for language := range strings.SplitSeq(*languages, ",") {
		_, drivers[language] = install(t, language)
	}
	requireRefused := func(owner string, settings object, path string) {
		before, err := os.ReadFile(path)
		require.NoError(t, err)
		for language, driver := range drivers {
			if language == owner {
				continue
			}
			r.command = driver
			d, opened := r.tryStart(settings)
			d.kill()
			require.NotEmpty(t, opened.Error, "%s has opened a file of %s", language, owner)
			after, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, before, after, "%s has changed a file of %s", language, owner)
		}
	}
	for _, owner := range []string{"java", "python", "typescript"} {
		settings, path := withOutbox(t)
		shell(t, ".", "cp testdata/1.0.0/"+owner+".db "+path)
		requireRefused(owner, settings, path)
	}
	var events []string
	for owner, driver := range drivers {
		settings, path := withOutbox(t)
		r.command = driver
		events = append(events, queueOffline(r, settings, 1)...)
		requireRefused(owner, settings, path)
		r.command = driver
		r.network.setOnline(true)
		requireApplied(t, r.start(settings).wait(1), collected(len(events))...)
	}
	r.requireStored(parcel, events...)
}
