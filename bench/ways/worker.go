package main

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"os"
	"os/exec"

	"github.com/parcelwise/waybill/client"
)

// order is a trial as a worker gets it. Its keys, and its outbox's file, are called after name.
type order struct {
	mode, addr, name string
	count            int
	event            string
}

func (o order) String() string {
	return fmt.Sprintf("%s %s %s %d %s", o.mode, o.addr, o.name, o.count, o.event)
}

func (o order) key(n int) string { return fmt.Sprint(o.name, "/", n%keys) }

func (o order) keys(count int) (all []string) {
	for n := range count {
		all = append(all, o.key(n))
	}
	return all
}

func (o order) ops() []client.Op {
	return []client.Op{client.Add("n", 1), client.Append("history", o.event)}
}

// worker is a program around one way in. It answers an order with an empty line once it is ready,
// and "start" with each wait in microseconds, if its mode has any. At a wrong answer it exits.
type worker struct {
	*exec.Cmd
	in  io.Writer
	out *bufio.Reader
}

var scripts = map[string]string{
	"java": `jars=${JARS:-/usr/share/java/json-android.jar:/usr/share/java/sqlite-jdbc.jar}
		find "$ROOT/clients/java/src" "$ROOT/bench/ways" -name '*.java' -exec javac -cp "$jars" -d classes {} +
		exec java -cp "$jars:classes" Worker`,
	"python": `PYTHONPATH=$ROOT/clients/python exec python3 -B "$ROOT/bench/ways/worker.py"`,
	"typescript": `npm run --silent --prefix "$ROOT/clients/typescript" build >&2
		exec node "$ROOT/bench/ways/worker.mjs"`,
}

func startWorker(way, dir string) (*worker, error) {
	root, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	w := &worker{Cmd: exec.Command("bash", "-euc", cmp.Or(scripts[way], `exec "$SELF" -worker `+way))}
	w.Dir, w.Stderr, w.Env = dir, os.Stderr, append(os.Environ(), "ROOT="+root, "SELF="+self)
	if w.in, err = w.StdinPipe(); err != nil {
		return nil, err
	}
	out, err := w.StdoutPipe()
	if err != nil {
		return nil, err
	}
	w.out = bufio.NewReader(out)
	return w, w.Start()
}

func (w *worker) ask(line string) (reply string, err error) {
	if _, err = fmt.Fprintln(w.in, line); err == nil {
		reply, err = w.out.ReadString('\n')
	}
	if err != nil {
		return "", fmt.Errorf("the worker has ended, or took too long: %w", err)
	}
	return reply, nil
}

func (w *worker) stop() {
	_ = w.Process.Kill() // It may have ended already.
	_ = w.Wait()
}
