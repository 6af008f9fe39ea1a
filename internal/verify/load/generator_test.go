package load_test

import (
	"bufio"
	"flag"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/load"
	"github.com/parcelwise/waybill/internal/verify/load/tune"
)

var (
	generatorRate     = flag.Float64("rate", 50_000, "writes a second in BenchmarkGenerator")
	generatorDuration = flag.Duration("duration", 20*time.Second, "length of BenchmarkGenerator")
	generatorCPUs     = flag.String("load-cpus", "", "CPUs for the load in BenchmarkGenerator")
	fakeCPUs          = flag.String("fake-cpus", "", "CPUs for the fake in BenchmarkGenerator")
)

// BenchmarkGenerator shows what the load itself costs, and how much it delays
// its own writes, against a fake in another process that answers at once.
func BenchmarkGenerator(b *testing.B) {
	child := exec.Command(os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkServeFake$", "-fake-cpus", *fakeCPUs)
	child.Env = append(os.Environ(), "SERVE_FAKE=1", "GOGC=off", "GODEBUG=") // Its collections would count as waits.
	stop, err := child.StdinPipe()
	require.NoError(b, err)
	output, err := child.StderrPipe()
	require.NoError(b, err)
	require.NoError(b, child.Start())
	defer child.Wait()
	defer stop.Close()
	addrs, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(b, err)

	require.NoError(b, tune.Pin(*generatorCPUs))
	defer tune.Heap(*generatorRate, *generatorDuration)()
	config := load.Standard(*generatorRate, *generatorDuration)
	config.Addrs, config.Progress, config.CheckTime = strings.Fields(addrs), os.Stderr, 2*time.Second
	result, err := load.Run(b.Context(), config)
	require.NoError(b, err)
	result.WriteSummary(os.Stderr)
	require.NoError(b, result.Err())
	b.ReportMetric(1e6*result.Generators[0].Cores/result.WritesPerSecond, "cpu-µs/write")
	b.ReportMetric(float64(result.P99), "p99-ms")
}

// BenchmarkServeFake is the other process of BenchmarkGenerator.
func BenchmarkServeFake(b *testing.B) {
	if os.Getenv("SERVE_FAKE") == "" {
		b.Skip("only BenchmarkGenerator runs this")
	}
	require.NoError(b, tune.Pin(*fakeCPUs))
	_, addrs := startFake(b, "", 2000, 10*time.Second)
	fmt.Fprintln(os.Stderr, strings.Join(addrs, " "))
	_, _ = io.Copy(io.Discard, os.Stdin)
}
