package conformance

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster/devtest"
)

var (
	languages = flag.String("languages", "go", "which of go, java, python and typescript to test, with commas")
	another   = flag.String("driver", "", "test the library behind this command instead")
	kills     = flag.Int("kills", 20, "how often to kill the program that has an outbox")
	oldNodes  = flag.Bool("old-nodes", false, "-program is of 1.3.0, so leave out the cases that need later nodes")
)

var binary string

func TestMain(m *testing.M) {
	devtest.Overlap()
	devtest.Main(m, &binary)
}

// jars are Debian's. The first is Android's own org.json, so the library is held to that.
const jars = "/usr/share/java/json-android.jar:/usr/share/java/sqlite-jdbc.jar"

// installs has, for each of our libraries, a script that installs it into the working
// directory as a user would, builds its driver, and prints the command that runs that.
var installs = map[string]string{
	"go": `go build -C $CLIENTS -o $PWD/driver ./conformance/drivers/golang
		echo $PWD/driver`,
	"python": `cp -r $CLIENTS/python source
		/usr/bin/python3 -m pip install -q --root-user-action ignore --no-index --no-build-isolation --target site ./source >&2
		echo env PYTHONPATH=$PWD/site /usr/bin/python3 $CLIENTS/conformance/drivers/driver.py`,
	// Packing compiles into the library's own folder, so only one test may do that at a time.
	"typescript": `flock $CLIENTS/typescript npm pack --silent $CLIENTS/typescript >&2
		mkdir -p node_modules/@parcelwise/waybill
		tar -xf *.tgz --strip-components 1 -C node_modules/@parcelwise/waybill
		ln -s $CLIENTS/typescript/node_modules node_modules/@parcelwise/waybill/
		cp $CLIENTS/conformance/drivers/driver.mjs .
		echo node $PWD/driver.mjs`,
	"java": `javac --release 8 -cp $JARS -d classes $(find $CLIENTS/java/src -name '*.java') >&2
		jar --create --file waybill.jar -C classes .
		javac -cp $JARS:waybill.jar -d . $CLIENTS/conformance/drivers/Driver.java >&2
		echo java -XX:TieredStopAtLevel=1 -XX:+UseSerialGC -cp $JARS:$PWD/waybill.jar:$PWD Driver`,
}

// shell runs a script in dir, and returns what it printed.
func shell(t *testing.T, dir, script string, env ...string) string {
	clients, err := filepath.Abs("..")
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), "bash", "-euc", script)
	command.Dir, command.Stderr = dir, t.Output()
	command.Env = append(append(os.Environ(), "CLIENTS="+clients, "JARS="+jars), env...)
	output, err := command.Output()
	require.NoError(t, err, script)
	return strings.TrimSpace(string(output))
}

// install returns where the library is, and its driver's command.
func install(t *testing.T, language string) (dir, driver string) {
	require.Contains(t, installs, language)
	dir = t.TempDir()
	return dir, shell(t, dir, installs[language])
}

func TestConformance(t *testing.T) {
	if *another != "" {
		runCases(t, "", *another)
		return
	}
	for language := range strings.SplitSeq(*languages, ",") {
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			_, driver := install(t, language)
			runCases(t, language, driver)
		})
	}
}
