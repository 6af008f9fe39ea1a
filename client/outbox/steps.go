package outbox

import (
	"encoding/json"
	"slices"
)

// add queues e, if there is room.
func (f *file) add(e entry) (number uint64, err error) {
	encoded, err := json.Marshal(e)
	if err != nil {
		return 0, err
	}
	c := &commit{steps: []step{{Entry: encoded, Size: len(encoded)}}, adds: true}
	if err := f.commit(c); err != nil {
		return 0, err
	}
	return c.steps[0].Number, nil
}

// update stores an entry that has been given an id, or its answer.
func (f *file) update(number uint64, e entry) error {
	encoded, err := json.Marshal(e)
	if err != nil {
		return err
	}
	return f.commit(&commit{steps: []step{{Number: number, Entry: encoded, Settled: e.Answer != nil}}})
}

func (f *file) forget(numbers []uint64) error {
	steps := make([]step, len(numbers))
	for i, number := range numbers {
		steps[i].Number = number
	}
	for ; len(steps) > forgetsAtOnce; steps = steps[forgetsAtOnce:] {
		if err := f.commit(&commit{steps: steps[:forgetsAtOnce]}); err != nil {
			return err
		}
	}
	return f.commit(&commit{steps: steps})
}

// eachUnsettled visits, in order, the unsettled entries with a number above after.
func (f *file) eachUnsettled(after uint64, visit func(number uint64, e entry)) error {
	f.mu.Lock()
	from, _ := slices.BinarySearch(f.queue.unsettled, after+1)
	steps := f.queue.stepsOf(f.queue.unsettled[from:])
	f.mu.Unlock()
	for _, s := range steps {
		e, err := s.entry()
		if err != nil {
			return err
		}
		visit(s.Number, e)
	}
	return nil
}

func (f *file) latest(number uint64) (s step, known bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	s, known = f.queue.byNumber[number]
	return s, known
}

func (f *file) results(limit int) ([]Result, error) {
	f.mu.Lock()
	steps := f.queue.stepsOf(f.queue.settled[:min(limit, len(f.queue.settled))])
	f.mu.Unlock()
	var results []Result
	for _, s := range steps {
		result, err := s.result()
		if err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	return results, nil
}

func (f *file) result(number uint64) (result Result, found bool, err error) {
	s, known := f.latest(number)
	switch {
	case !known:
		return Result{}, false, ErrNoResult
	case !s.Settled:
		return Result{}, false, nil
	}
	result, err = s.result()
	return result, true, err
}

func (s step) entry() (e entry, err error) {
	err = json.Unmarshal(s.Entry, &e)
	return e, err
}

func (s step) result() (Result, error) {
	e, err := s.entry()
	if err != nil {
		return Result{}, err
	}
	return e.result(s.Number)
}
