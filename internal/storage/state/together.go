package state

// Together implements Store.
func (m *Memory) Together(n int, read func(i int, r Reader) error) error {
	for i := range n {
		if err := read(i, m); err != nil {
			return err
		}
	}
	return nil
}
