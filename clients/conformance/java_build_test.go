package conformance

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// javaUser has the README's snippets, to be compiled. Run, it has the JVM verify the classes that it is given.
const javaUser = `import com.parcelwise.waybill.*;
import java.util.List;

abstract class User {
    abstract void save(WriteId id);
    abstract void bill(List<?> events, String cursor);
    abstract void store(List<?> changes, String cursor);

    void snippets(Client client, Op[] ops, List<String> parcelsInTheVan, String savedCursor) throws Exception {
        SNIPPETS
    }

    public static void main(String[] names) throws Exception {
        for (String name : names) {
            Class.forName("com.parcelwise.waybill." + name);
        }
    }
}`

// TestJavaAsItsReadmeBuildsIt compiles against the org.json that pom.xml names, and runs with Android's, whose exception is of another kind.
func TestJavaAsItsReadmeBuildsIt(t *testing.T) {
	if !strings.Contains(*languages, "java") {
		t.Skip("each language has its own build")
	}
	t.Parallel()
	page, err := os.ReadFile("../java/README.md")
	require.NoError(t, err)
	forJava := regexp.MustCompile("(?s)\n```\n.*## On Android").FindString(string(page))
	snippets := strings.Join(regexp.MustCompile(`(?m)^    .*`).FindAllString(forJava, -1), "\n")
	require.Contains(t, snippets, "client.history")
	dir := t.TempDir()
	source := strings.Replace(javaUser, "SNIPPETS", strings.ReplaceAll(snippets, "...", "{}"), 1)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "User.java"), []byte(source), 0o644))
	shell(t, dir, `javac --release 8 -cp /usr/share/java/json-latest.jar -d . User.java $(find $CLIENTS/java/src -name '*.java')
		java -cp $JARS:. User $(basename -s .class com/parcelwise/waybill/*.class)`)
	t.Run("futures", func(t *testing.T) { shell(t, dir, "java -cp $JARS:. $CLIENTS/conformance/testdata/Futures.java") })
}
