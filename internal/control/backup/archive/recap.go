package archive

// recapEvery is how many manifests one recap stands for. A week has 300,000, of which a plan so reads under a thousand.
const recapEvery = 512

// Recap repeats what some manifests in a row add to Parent, oldest first.
type Recap struct {
	Parent   string   `json:"parent,omitempty"`
	Images   []*Image `json:"images,omitempty"`
	Log      []string `json:"log"`
	LogBytes int64    `json:"log_bytes"`

	count int
}

// Due returns the recap for the next manifest, or nil if that needs none.
func (r Recap) Due() *Recap {
	if r.count < recapEvery {
		return nil
	}
	return &r
}

// Add is given each manifest once it is committed.
func (r *Recap) Add(m *Manifest) {
	// One without a parent has all images, which are too much to repeat.
	if m.Recap != nil || m.Parent == "" {
		*r = Recap{}
		return
	}
	if r.count++; r.count == 1 {
		r.Parent = m.Parent
	}
	r.extend(m)
}

func (r *Recap) extend(m *Manifest) {
	r.Images, r.Log, r.LogBytes = append(r.Images, m.Images...), append(r.Log, m.Log...), r.LogBytes+m.LogBytes
}

// adds returns all that a manifest tells of its ancestry.
func (m *Manifest) adds() Recap {
	r := Recap{Parent: m.Parent}
	if m.Recap != nil {
		r = *m.Recap
	}
	r.extend(m)
	return r
}
