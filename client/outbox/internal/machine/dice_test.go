package machine

import (
	"fmt"
	"math/rand/v2"

	"github.com/parcelwise/waybill/api"
)

// With one stream of dice, a call more or less changes all later faults of its seed, so counts before and after a change can't be compared.
// In a mix with "unlinked", each turn of a seed has streams of its own: for its fault, for the disks, and for each kind of call.
type dice struct {
	seed    uint64
	turn    int
	streams map[string]*rand.Rand
}

func (w *world) unlinkDice(seed uint64, turn int) {
	w.dice = dice{seed, turn, map[string]*rand.Rand{}}
	w.rand = w.diceFor("fault")
}

func (w *world) diceFor(purpose string) *rand.Rand {
	if w.streams == nil {
		return w.rand
	}
	if w.streams[purpose] == nil {
		w.streams[purpose] = rand.New(rand.NewPCG(w.seed, api.HashOf(fmt.Sprint(purpose, w.turn))))
	}
	return w.streams[purpose]
}

func (w *world) befalls(purpose string, hundredths int) bool {
	return w.diceFor(purpose).IntN(100) < hundredths
}
