package main

import (
	"flag"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

const renewReference = "go test ./cmd/waybill -run Reference -update"

var update = flag.Bool("update", false, "write the pages of docs/reference anew from the code")

// requireCurrent compares a page of the reference with the text that the code gives. With -update it writes the page.
func requireCurrent(t *testing.T, name, text string) {
	text = "<!-- Generated from the code by `" + renewReference + "`. Do not edit. -->\n\n" + text
	path := filepath.Join("..", "..", "docs", "reference", name)
	if *update {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o644))
	}
	saved, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, text, string(saved), "%s is out of date: run `%s`", path, renewReference)
}

// tableRow makes one row of a Markdown table.
func tableRow(cells ...string) string {
	escape := strings.NewReplacer("|", `\|`, "\n", " ")
	for i := range cells {
		cells[i] = escape.Replace(cells[i])
	}
	return "| " + strings.Join(cells, " | ") + " |\n"
}

const flagsHeader = "\n| Flag | Meaning | Default |\n|---|---|---|\n"

func flagRow(f *pflag.Flag) string {
	argument, usage := pflag.UnquoteUsage(f)
	byDefault := "`" + f.DefValue + "`"
	if slices.Contains([]string{"", "0", "0s", "false", "[]"}, f.DefValue) {
		byDefault = ""
	}
	if _, typed := f.Annotations[onlyTyped]; typed {
		usage += " (never read from the environment)"
	}
	return tableRow("`"+strings.TrimSpace("--"+f.Name+" "+strings.ToUpper(argument))+"`", usage, byDefault)
}

// flagRows describes a command's own flags, in the order in which its help lists them.
func flagRows(cmd *cobra.Command) (rows []string) {
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		if row := flagRow(f); row != "" && !f.Hidden {
			rows = append(rows, row)
		}
	})
	return rows
}

// runnable returns a command and all those below it that do something.
func runnable(cmd *cobra.Command) (all []*cobra.Command) {
	if cmd.Runnable() && !cmd.Hidden && (cmd.HasLocalFlags() || !cmd.HasSubCommands()) {
		all = append(all, cmd)
	}
	for _, sub := range cmd.Commands() {
		all = append(all, runnable(sub)...)
	}
	return all
}

// describeCommands lists the commands of one group. The flags that most of them share are described only once.
func describeCommands(title, group string) string {
	var commands []*cobra.Command
	users := map[string]int{}
	for _, top := range newRootCommand().Commands() {
		if top.GroupID == group {
			commands = append(commands, runnable(top)...)
		}
	}
	for _, cmd := range commands {
		for _, row := range flagRows(cmd) {
			users[row]++
		}
	}
	shared := func(row string) bool { return 2*users[row] > len(commands) }

	text := "# " + title + "\n\n`waybill COMMAND --help` says more about each command. " +
		"A flag can also come from the environment, such as `--addr` from `WAYBILL_ADDR`.\n"
	common := slices.DeleteFunc(slices.Sorted(maps.Keys(users)), func(row string) bool { return !shared(row) })
	if len(common) > 0 {
		text += "\nMost of these commands take the following flags, which are not repeated below.\n"
		text += flagsHeader + strings.Join(common, "")
	}
	for _, cmd := range commands {
		usage := strings.TrimSuffix(cmd.UseLine(), " [flags]")
		text += fmt.Sprintf("\n## %s\n\n%s.\n", cmd.CommandPath(), cmd.Short)
		if usage != cmd.CommandPath() {
			text += "\n    " + usage + "\n"
		}
		if rows := slices.DeleteFunc(flagRows(cmd), shared); len(rows) > 0 {
			text += flagsHeader + strings.Join(rows, "")
		}
	}
	return text
}

// The commands that test a cluster are left out: they are described beside their code.
func TestReferenceOfCommands(t *testing.T) {
	requireCurrent(t, "setup-commands.md", describeCommands("Commands that set a cluster up", "Run a cluster:"))
	requireCurrent(t, "data-commands.md", describeCommands("Commands that read and write", "Read and write:"))
	requireCurrent(t, "admin-commands.md", describeCommands("Commands that look after a cluster", "Look after it:"))
}

// The schema groups the causes by outcome, under comments that begin "With OUTCOME".
func TestReferenceOfErrors(t *testing.T) {
	schema, err := os.ReadFile("../../api/waybill.proto")
	require.NoError(t, err)
	enum := regexp.MustCompile(`(?s)\nenum Cause \{.*?= 0;\n(.*?)\n\}`).FindSubmatch(schema)
	require.NotNil(t, enum)

	text := "# Errors\n\nAn answer that is not `APPLIED` has an `outcome`, a `reason` for people, and usually a `cause` for " +
		"programs.\n[Retries and outcomes](../clients/retries.md) says what to do about each outcome. These are the causes.\n"
	heading, value := regexp.MustCompile(`^// With ([A-Z_]+)\b`), regexp.MustCompile(`^(\w+) = \d+;`)
	var comment []string
	for line := range strings.Lines(string(enum[1])) {
		line = strings.TrimSpace(line)
		if outcome := heading.FindStringSubmatch(line); outcome != nil {
			text += "\n## " + outcome[1] + "\n\n| Cause | Meaning |\n|---|---|\n"
		} else if cause := value.FindStringSubmatch(line); cause != nil {
			require.NotEmpty(t, comment, "the schema should explain the cause %s", cause[1])
			text += tableRow("`"+cause[1]+"`", strings.Join(comment, " "))
			comment = nil
		} else if words, found := strings.CutPrefix(line, "// "); found {
			comment = append(comment, words)
		}
	}
	requireCurrent(t, "errors.md", text)
}

// The metrics come from a running node. Some appear only with TLS, or once a consumer of changes has given its name.
func TestReferenceOfMetrics(t *testing.T) {
	program, err := exec.LookPath("waybill")
	require.NoError(t, err)
	config := devcluster.Config{Dir: t.TempDir(), Binary: program, Nodes: 1, Shards: 1, Secure: true}
	c, err := devcluster.Start(t.Context(), config)
	require.NoError(t, err)
	defer c.Close()
	bearer, err := c.Token("reference", token.Read, 1)
	require.NoError(t, err)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLS()}}
	defer web.CloseIdleConnections()
	ask := func(method, path, body string) string {
		request, _ := http.NewRequestWithContext(t.Context(), method, c.Node("n1").URL()+path, strings.NewReader(body))
		request.Header.Set("Authorization", "Bearer "+bearer)
		response, err := web.Do(request)
		if err != nil {
			return ""
		}
		defer response.Body.Close()
		answer, _ := io.ReadAll(response.Body)
		return string(answer)
	}
	var page string
	require.Eventually(t, func() bool {
		ask(http.MethodPost, "/v1/changes", `{"name":"reference"}`)
		page = ask(http.MethodGet, "/metrics", "")
		return !slices.ContainsFunc([]string{"ready 1", "changes_lag_seconds{", "backup_age_seconds "}, func(series string) bool {
			return !strings.Contains(page, "\nwaybill_"+series)
		})
	}, 2*time.Minute, 50*time.Millisecond)

	text := "# Metrics\n\nEvery node serves these at `/metrics`. [Monitoring](../operators/monitoring.md) says which matter most.\n" +
		"Go's usual metrics are there too, with names that begin `waybill_go_` and `waybill_process_`.\n\n" +
		"| Metric | Type | Meaning |\n|---|---|---|\n"
	for _, m := range regexp.MustCompile(`# HELP (\w+) (.*)\n# TYPE \w+ (\w+)`).FindAllStringSubmatch(page, -1) {
		if !strings.HasPrefix(m[1], "waybill_go_") && !strings.HasPrefix(m[1], "waybill_process_") {
			text += tableRow("`"+m[1]+"`", m[3], m[2])
		}
	}
	requireCurrent(t, "metrics.md", text)
}
