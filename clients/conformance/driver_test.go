package conformance

import (
	"bufio"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"
)

// object is a command, or a part of one.
type object = map[string]any

func add(field string, amount int64) object {
	return object{"add": object{"field": field, "amount": fmt.Sprint(amount)}}
}

func appendEvent(field, event string) object {
	return object{"append": object{"field": field, "event": event}}
}

func move(field, from, to string) object {
	return object{"move": object{"field": field, "from": from, "to": to}}
}

type writeID struct {
	Client string `json:"client"`
	Seq    string `json:"seq"`
	Key    string `json:"key"`
	// A library may keep these in its ids.
	Lineage string `json:"lineage,omitempty"`
	Seal    uint32 `json:"seal,omitempty"`
}

type event struct{ Position, Event, Client, Seq string }

// reply has the fields of every reply. Numbers are strings, as in the HTTP API.
type reply struct {
	Error, Reason, Trouble      string
	Doubt, Inexpressible, Full  bool
	Outcome, Cause, Note        string
	Results                     []string
	Parts                       [][]string
	FailedKey                   string
	FailedOp                    *int
	Current                     *string
	ID                          writeID
	Number                      int
	Counters, States, Histories map[string]string
	Events                      []event
	Key, Next, Cursor           string
	Records                     []reply
	Changes                     []change
}

// driver is one life of the program that uses the library.
type driver struct {
	rig      *rig
	commands io.Writer
	replies  *bufio.Reader
	// kill may be called at any time, and returns once the program is gone.
	kill         func()
	pid, tickets int
}

// start runs the program, and has it open a client with these settings over the usual ones.
func (r *rig) start(settings object) *driver {
	d, opened := r.tryStart(settings)
	require.Empty(r.t, opened.Error)
	return d
}

func (r *rig) tryStart(settings object) (*driver, reply) {
	program := exec.Command("bash", "-c", "exec "+r.prefix+" env "+r.clock.environment()+" "+r.environment+" "+r.command)
	program.Dir, program.Stderr = r.t.TempDir(), r.t.Output()
	program.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	commands, err := program.StdinPipe()
	require.NoError(r.t, err)
	replies, toUs, err := os.Pipe()
	require.NoError(r.t, err)
	program.Stdout = toUs
	require.NoError(r.t, program.Start())
	require.NoError(r.t, toUs.Close())

	d := &driver{rig: r, commands: commands, replies: bufio.NewReader(replies), pid: program.Process.Pid}
	d.kill = sync.OnceFunc(func() {
		_ = syscall.Kill(-program.Process.Pid, syscall.SIGKILL)
		_ = program.Wait() // It says that the program was killed.
		_ = replies.Close()
	})
	r.t.Cleanup(d.kill)

	open := object{
		"name": device, "nodes": r.network.urls(), "ca": r.network.caFile,
		"token": r.token, "token_file": r.tokenFile, "timeout_ms": patience.Milliseconds(),
	}
	for name, value := range settings {
		open[name] = value
	}
	opened, replied := d.ask("open", open)
	if !replied {
		opened.Error = "the driver ended"
	}
	return d, opened
}

// stop returns once all of the program's threads have stopped. The signal alone waits for one of them to get a core, while the others go on.
func (d *driver) stop() {
	_ = syscall.Kill(-d.pid, syscall.SIGSTOP)
	for {
		if _, err := syscall.Wait4(d.pid, nil, syscall.WUNTRACED, nil); err != syscall.EINTR {
			return
		}
	}
}

func (d *driver) send(verb string, command object) {
	command["do"] = verb
	_ = json.NewEncoder(d.commands).Encode(command) // If the program has ended, receive says so.
}

// receive returns false if the program ended before it replied.
func (d *driver) receive() (r reply, replied bool) {
	t := d.rig.t
	hung := time.AfterFunc(2*patience, func() {
		t.Error("the driver does not reply")
		d.kill()
	})
	defer hung.Stop()
	line, err := d.replies.ReadBytes('\n')
	if err != nil {
		return r, false
	}
	require.NoError(t, json.Unmarshal(line, &r), "%s", line)
	return r, true
}

func (d *driver) ask(verb string, command object) (reply, bool) {
	d.send(verb, command)
	return d.receive()
}

// try is ask, for a command that must not fail.
func (d *driver) try(verb string, command object) (reply, bool) {
	r, replied := d.ask(verb, command)
	require.Empty(d.rig.t, r.Error, "%v", command)
	return r, replied
}

func (d *driver) do(verb string, command object) reply {
	r, replied := d.try(verb, command)
	require.True(d.rig.t, replied, "the driver ended in %v", command)
	return r
}

func (d *driver) write(key string, ops ...object) reply {
	return d.do("write", object{"key": key, "ops": ops})
}

// begin makes a call beside the others, and returns what waits for its reply.
func (d *driver) begin(verb string, command object) (join func() reply) {
	d.tickets++
	ticket := d.tickets
	command["ticket"] = ticket
	d.do(verb, command)
	return func() reply { return d.do("join", object{"ticket": ticket}) }
}

// put queues the write that requireStored expects.
func (d *driver) put(key, event string) (number int) {
	return d.do("put", object{"key": key, "ops": collect(event), "note": ""}).Number
}

func (d *driver) wait(number int) reply { return d.do("wait", object{"number": number}) }

// awaitTrouble returns once the outbox says why it is stuck.
func (d *driver) awaitTrouble() {
	for end := time.Now().Add(patience); d.do("status", object{}).Trouble == ""; time.Sleep(50 * time.Millisecond) {
		require.True(d.rig.t, time.Now().Before(end), "an outbox that is stuck must say why")
	}
}
