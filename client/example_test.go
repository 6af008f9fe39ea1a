package client_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

// A scanner delivers a parcel and collects cash for it, in one atomic write.
func Example() {
	ctx, addrs := context.Background(), devCluster()

	scanner, err := client.Dial(ctx, client.Config{Name: "scanner-17", Addrs: addrs})
	check(err)
	defer scanner.Close()

	deliver := []client.Op{
		client.Move("state", "", "delivered"),
		client.Add("cod_cents", 4000),
		client.Append("history", "signed by the recipient"),
	}
	receipt, err := scanner.Write(ctx, "parcel/1Z999", deliver...)
	check(err)
	fmt.Println("collected:", receipt.Results[1].GetTotal())

	// A second scan finds the state changed, so none of its operations apply.
	_, err = scanner.Write(ctx, "parcel/1Z999", deliver...)
	fmt.Println("not applied:", errors.Is(err, client.ErrNotApplied))

	record, err := scanner.Get(ctx, "parcel/1Z999")
	check(err)
	fmt.Println(record.States["state"], record.Counters["cod_cents"])
	// Output:
	// collected: 4000
	// not applied: true
	// delivered 4000
}

// A write whose answer never came is saved, and settled by another process.
func ExampleClient_Retry() {
	ctx, addrs := context.Background(), devCluster()

	impatient, giveUp := context.WithCancel(ctx)
	scanner, err := client.Dial(ctx, client.Config{Name: "scanner-17", Addrs: addrs, Tap: loseAnswers{giveUp}})
	check(err)
	defer scanner.Close()

	var saved []byte
	_, err = scanner.Write(impatient, "driver/42", client.Add("cod_cents", 4000))
	if unknown, ok := errors.AsType[*client.UnknownError](err); ok {
		fmt.Println("outcome unknown")
		saved, err = json.Marshal(unknown.Write)
	}
	check(err)

	// Later, anywhere:
	office, err := client.Dial(ctx, client.Config{Name: "office", Addrs: addrs})
	check(err)
	defer office.Close()
	var write client.SavedWrite
	check(json.Unmarshal(saved, &write))
	receipt, err := office.Retry(ctx, write)
	check(err)
	fmt.Println("collected once:", receipt.Results[0].GetTotal())
	// Output:
	// outcome unknown
	// collected once: 4000
}

// loseAnswers drops every APPLIED, and then calls giveUp.
type loseAnswers struct{ giveUp func() }

func (loseAnswers) Request(client.Link, *api.Request) bool { return true }

func (l loseAnswers) Response(_ client.Link, r *api.Response) bool {
	if r.GetAnswer().GetOutcome() != api.Outcome_APPLIED {
		return true
	}
	l.giveUp()
	return false
}

func check(err error) {
	if err != nil {
		log.Panic(err)
	}
}
