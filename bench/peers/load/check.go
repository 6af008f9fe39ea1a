package load

import (
	"errors"
	"fmt"
)

// ErrWrong marks a wrong answer, which voids all of a system's figures.
var ErrWrong = errors.New("wrong answer")

// Stored is what a cluster holds at the end.
type Stored struct {
	Writes int64
	// Totals has the sum of each key's amounts. It is nil if the peer keeps no counters.
	Totals map[string]int64
}

func checkAnswers(writes []Write) error {
	for i := range writes {
		w := &writes[i]
		switch first := &writes[w.ID]; {
		case !w.isAnswered():
		case w.duplicate != w.isRepeat():
			return fmt.Errorf("%w: send %d of id %d was answered with duplicate=%v", ErrWrong, i, w.ID, w.duplicate)
		case w.result != first.result:
			return fmt.Errorf("%w: id %d got %d, and then %d", ErrWrong, w.ID, first.result, w.result)
		}
	}
	return nil
}

// bounds is a sum that counts all the acknowledged writes, and may count the unanswered ones.
type bounds struct{ least, most int64 }

func (b bounds) add(w *Write, amount int64) bounds {
	if w.isAnswered() {
		b.least += amount
	}
	b.most += amount
	return b
}

func (b bounds) check(what string, got int64) error {
	if got < b.least || got > b.most {
		return fmt.Errorf("%w: %s is %d, and should be from %d to %d", ErrWrong, what, got, b.least, b.most)
	}
	return nil
}

func checkStored(writes []Write, stored Stored) error {
	var count bounds
	totals := map[Key]bounds{}
	for i := range writes {
		if w := &writes[i]; w.sent != 0 && !w.isRepeat() {
			count = count.add(w, 1)
			totals[w.Key] = totals[w.Key].add(w, int64(w.Amount))
		}
	}
	if stored.Totals != nil {
		for key, total := range totals {
			if err := total.check(key.String(), stored.Totals[key.String()]); err != nil {
				return err
			}
		}
	}
	return count.check("the number of stored writes", stored.Writes)
}
