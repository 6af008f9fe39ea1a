package outbox

import "encoding/json"

// add queues e, if there is room.
func (f *file) add(e entry, maxWrites, maxBytes int) (number uint64, err error) {
	encoded, err := json.Marshal(e)
	if err != nil {
		return 0, err
	}
	e.Size = len(encoded)
	err = f.change(func(v *view) error {
		if v.Unsettled+v.Settled >= maxWrites || v.Bytes+e.Size > maxBytes {
			return ErrFull
		}
		v.Last++
		v.Unsettled++
		v.Bytes += e.Size
		number = v.Last
		return store(v.unsettled, keyOf(number), e)
	})
	if err != nil {
		return 0, err
	}
	return number, nil
}

// saveID stores an unsettled entry that has been given an id.
func (f *file) saveID(number uint64, e entry) error {
	return f.change(func(v *view) error { return store(v.unsettled, keyOf(number), e) })
}

// settle stores an entry that has its answer. A commit that failed may have
// taken effect even so, and so it can be done twice.
func (f *file) settle(number uint64, e entry) error {
	key := keyOf(number)
	return f.change(func(v *view) error {
		if v.unsettled.Get(key) == nil {
			return nil
		}
		v.Unsettled--
		v.Settled++
		if err := v.unsettled.Delete(key); err != nil {
			return err
		}
		return store(v.settled, key, e)
	})
}

func (f *file) forget(numbers []uint64) error {
	return f.change(func(v *view) error {
		for _, number := range numbers {
			key := keyOf(number)
			value := v.settled.Get(key)
			if value == nil {
				continue
			}
			e, err := decode(key, value)
			if err != nil {
				return err
			}
			v.Settled--
			v.Bytes -= e.Size
			if err := v.settled.Delete(key); err != nil {
				return err
			}
		}
		return nil
	})
}

// eachUnsettled visits, in order, the unsettled entries with a number above after.
func (f *file) eachUnsettled(after uint64, visit func(number uint64, e entry)) error {
	return f.read(func(v *view) error {
		cursor := v.unsettled.Cursor()
		for key, value := cursor.Seek(keyOf(after + 1)); key != nil; key, value = cursor.Next() {
			e, err := decode(key, value)
			if err != nil {
				return err
			}
			visit(numberOf(key), e)
		}
		return nil
	})
}

func (f *file) unsettled(number uint64) (e entry, err error) {
	key := keyOf(number)
	err = f.read(func(v *view) error {
		e, err = decode(key, v.unsettled.Get(key))
		return err
	})
	return e, err
}

func (f *file) results(limit int) (results []Result, err error) {
	err = f.read(func(v *view) error {
		cursor := v.settled.Cursor()
		for key, value := cursor.First(); key != nil && len(results) < limit; key, value = cursor.Next() {
			result, err := decodeResult(key, value)
			if err != nil {
				return err
			}
			results = append(results, result)
		}
		return nil
	})
	return results, err
}

func (f *file) result(number uint64) (result Result, found bool, err error) {
	key := keyOf(number)
	err = f.read(func(v *view) error {
		value := v.settled.Get(key)
		found = value != nil
		if found {
			result, err = decodeResult(key, value)
		} else if v.unsettled.Get(key) == nil {
			err = ErrNoResult
		}
		return err
	})
	return result, found, err
}

func decodeResult(key, value []byte) (Result, error) {
	e, err := decode(key, value)
	if err != nil {
		return Result{}, err
	}
	return e.result(numberOf(key))
}

func (f *file) status() (status Status, err error) {
	err = f.read(func(v *view) error {
		status = Status{Last: v.Last, Unsettled: v.Unsettled, Settled: v.Settled}
		return nil
	})
	return status, err
}
