package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
	"github.com/parcelwise/waybill/internal/base/escape"
)

const exitStatusHelp = "\n\nThe exit status is 0 for APPLIED, 3 for NOT_APPLIED, 4 for UNKNOWN, 5 for EXPIRED,\n" +
	"and 1 if the request was invalid or never sent."

// helpInPlaceOfOutcome fails a verb whose status 0 means APPLIED, if it has only printed its help: the -h may have been a key or an event.
func helpInPlaceOfOutcome(cmd *cobra.Command, argv []string) error {
	flags := cmd.Flags()
	alone := len(argv) == len(strings.Fields(cmd.CommandPath()))+1
	if !strings.Contains(cmd.Long, exitStatusHelp) || !flags.Changed("help") || alone {
		return nil
	}
	if help, err := flags.GetBool("help"); !help {
		return err
	}
	return errors.New("nothing was sent, as help was asked for. An argument that begins with - comes after --")
}

// writeFlags are common to the verbs that write, or that name a write.
type writeFlags struct {
	clientFlags
	id          client.ID
	expireAfter string
	with, then  []string
}

func (f *writeFlags) register(cmd *cobra.Command) {
	f.clientFlags.register(cmd)
	cmd.Flags().StringVar(&f.id.Client, "client", "", "with --seq, the id of a write that was sent before")
	cmd.Flags().Uint64Var(&f.id.Seq, "seq", 0, "the time of that write's first send, in microseconds since 1970")
	cmd.MarkFlagsRequiredTogether("client", "seq")
	cmd.Long += exitStatusHelp
}

func (f *writeFlags) requireID(cmd *cobra.Command, _ []string) error {
	if f.id.Client == "" || f.id.Seq == 0 {
		return usageError(cmd, errors.New("name the write with --client and --seq, as printed when it was sent, or by `waybill history --json`"))
	}
	return nil
}

// write applies op under a new id, or resends it under the id in the flags.
func (f *writeFlags) write(cmd *cobra.Command, key string, op client.Op) error {
	ops := []client.Op{op}
	if f.expireAfter != "" {
		expire, err := parseTTL(f.expireAfter)
		if err != nil {
			return err
		}
		ops = append(ops, expire)
	}
	then, err := parseFollowUps(f.then)
	if err != nil {
		return err
	}
	with, err := parseParts(f.with)
	if err != nil {
		return err
	}
	return f.settle(cmd, key, func(c *client.Client, ctx context.Context, id client.ID) (client.Receipt, error) {
		if cmd.Flags().Changed("seq") {
			return c.Retry(ctx, client.SavedWrite{ID: id, Ops: ops, Then: then, With: with})
		}
		return c.WriteWith(ctx, key, ops, with, then...)
	})
}

// settler has the form of the methods Cancel and Outcome.
type settler func(*client.Client, context.Context, client.ID) (client.Receipt, error)

// settle makes one request about a write, and reports the outcome.
func (f *writeFlags) settle(cmd *cobra.Command, key string, request settler) error {
	f.id.Key = key
	// A closed pipe must not end the program before it has given the outcome as its status.
	signal.Ignore(syscall.SIGPIPE)
	id, named := f.id, cmd.Flags().Changed("seq")
	f.patient = named
	var answer *api.Answer
	err := f.once(cmd.Context(), func(ctx context.Context, c *client.Client) error {
		receipt, err := request(c, ctx, id)
		if id, answer = receipt.ID, answerOf(receipt, err); answer == nil {
			return errors.New(plain(err))
		}
		return nil
	})
	switch {
	case err != nil && !named:
		return err
	case err != nil:
		// Someone has sent that id, even if this run could not.
		answer = &api.Answer{Outcome: api.Outcome_UNKNOWN, Reason: err.Error()}
	}
	if err := f.printAnswer(cmd.OutOrStdout(), id, answer); err != nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "waybill: the outcome is %v (%s), and printing it failed: %v\n", answer.Outcome, idFlags(id), err)
	}
	return failureOf(cmd, id, answer)
}

func (f *writeFlags) printAnswer(out io.Writer, id client.ID, answer *api.Answer) (err error) {
	if f.json {
		return printAnswerJSON(out, id, answer)
	}
	if answer.Outcome == api.Outcome_APPLIED {
		results := describeResults(answer.Results, "a state that has since been erased")
		for _, part := range answer.With {
			results += "; with " + describeResults(part.GetResults(), "a state")
		}
		_, err = fmt.Fprintf(out, "APPLIED  %s  (%s)\n", results, idFlags(id))
	}
	return err
}

// answerOf puts the library's result in the API's terms. It returns nil if there was no answer and no attempt.
func answerOf(receipt client.Receipt, err error) *api.Answer {
	if err == nil {
		return &api.Answer{Outcome: api.Outcome_APPLIED, Results: receipt.Results, With: receipt.With}
	}
	if unknown, ok := errors.AsType[*client.UnknownError](err); ok {
		return &api.Answer{Outcome: api.Outcome_UNKNOWN, Reason: plain(unknown.Err)}
	}
	if refused, ok := errors.AsType[*client.RefusedError](err); ok && !errors.Is(err, client.ErrNotSent) {
		return &api.Answer{
			Outcome: refused.Outcome, Cause: refused.Cause, Reason: refused.Reason,
			FailedKey: refused.FailedKey, FailedOp: refused.FailedOp, Current: refused.Current,
		}
	}
	return nil
}

// failureOf says what to do next about any outcome but APPLIED.
func failureOf(cmd *cobra.Command, id client.ID, answer *api.Answer) error {
	verb := cmd.Name()
	fail := func(status int, advice string) error {
		return &exitError{status, fmt.Errorf("%v: %s\n%s", answer.Outcome, answer.Reason, advice)}
	}
	switch answer.Outcome {
	case api.Outcome_APPLIED:
		return nil
	case api.Outcome_NOT_APPLIED:
		advice := "The write changed nothing, and never will."
		if answer.Current != nil {
			advice = fmt.Sprintf("The field had the %s. %s", describeResults([]*api.Result{answer.Current}, ""), advice)
		}
		if answer.FailedKey != "" {
			advice = fmt.Sprintf("The condition was on %q. %s", answer.FailedKey, advice)
		}
		return fail(3, advice)
	case api.Outcome_UNKNOWN:
		if verb == "outcome" || verb == "cancel" {
			return fail(4, "The write may have applied, or may yet. `waybill cancel` settles that for good.")
		}
		if cmd.ArgsLenAtDash() >= 0 {
			return fail(4, "The write may have applied. To retry it safely, run the same command with, ahead of its --, "+idFlags(id))
		}
		return fail(4, "The write may have applied. To retry it safely, run the same command with "+idFlags(id))
	case api.Outcome_EXPIRED:
		if verb == "outcome" {
			return fail(5, "The write may have applied. Only the record itself can tell now.")
		}
		return fail(5, "The write may have applied. Ask with: "+lookUpCommand(cmd, id))
	}
	return fmt.Errorf("%v: %s", answer.Outcome, answer.Reason)
}

// lookUpCommand must name the same key in the same cluster. Any other has never heard of the id, and would say NOT_APPLIED.
func lookUpCommand(cmd *cobra.Command, id client.ID) string {
	flags := idFlags(id)
	for _, name := range []string{"addr", "ca", "token-file"} {
		if flag := cmd.Flag(name); flag.Changed || flag.Value.String() != flag.DefValue {
			flags += fmt.Sprintf(" --%s %s", name, escape.Shell(flag.Value.String()))
		}
	}
	if strings.HasPrefix(id.Key, "-") {
		return fmt.Sprintf("waybill outcome %s -- %s", flags, escape.Shell(id.Key))
	}
	return fmt.Sprintf("waybill outcome %s %s", escape.Shell(id.Key), flags)
}

func idFlags(id client.ID) string {
	return fmt.Sprintf("--client %s --seq %d", escape.Shell(id.Client), id.Seq)
}

// describeResults says unkept in place of a state that the outcome does not keep.
func describeResults(results []*api.Result, unkept string) string {
	var parts []string
	for _, result := range results {
		switch r := result.Result.(type) {
		case *api.Result_Total:
			parts = append(parts, fmt.Sprint("total ", r.Total))
		case *api.Result_Position:
			parts = append(parts, fmt.Sprint("position ", r.Position))
		case *api.Result_State:
			parts = append(parts, fmt.Sprintf("state %q", r.State))
		case nil:
			parts = append(parts, unkept)
		case *api.Result_First:
			parts = append(parts, fmt.Sprint("first position ", r.First))
		case *api.Result_Existed:
			parts = append(parts, fmt.Sprint("existed ", r.Existed))
		case *api.Result_ExpiresAt:
			parts = append(parts, describeExpiry(r.ExpiresAt))
		}
	}
	return strings.Join(parts, ", ")
}

// printAnswerJSON prints the answer as the HTTP API would, with the write's id in it.
func printAnswerJSON(out io.Writer, id client.ID, answer *api.Answer) error {
	encoded, err := protojson.Marshal(answer)
	if err != nil {
		return err
	}
	var fields map[string]any
	if err := json.Unmarshal(encoded, &fields); err != nil {
		return err
	}
	fields["id"] = id
	return printLineOfJSON(out, fields)
}

// printMessageJSON prints message on one line. The encoder removes the spaces that protojson varies.
func printMessageJSON(out io.Writer, message proto.Message) error {
	encoded, err := protojson.Marshal(message)
	if err != nil {
		return err
	}
	return printLineOfJSON(out, json.RawMessage(encoded))
}

// printLineOfJSON escapes what could steer a terminal.
func printLineOfJSON(out io.Writer, value any) error {
	encoded, err := json.Marshal(value)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(out, "%s\n", escape.JSON(encoded))
	return err
}
