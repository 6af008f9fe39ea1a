package diagnosis

import (
	"cmp"
	"slices"
	"strings"
)

const (
	listed        = 10
	clientsPerKey = 3
	// Among thousands of samples of an even load, some names come up a few times.
	leastSamples = 5
)

// Source is a key or a client, and its part of the load.
type Source struct {
	// Name is NAME/* for several clients that share a token's name.
	Name string `json:"name"`
	// Rate is in requests a second. It is estimated from so many Samples.
	Rate    float64 `json:"rate"`
	Samples int     `json:"samples"`
	// Clients are a key's busiest.
	Clients []Source `json:"clients,omitempty"`
}

func busiestKeys(keys []Source, most int) []Source {
	keys = busiest(keys, most, func(key string) string { return key })
	for i := range keys {
		keys[i].Clients = busiestClients(keys[i].Clients, clientsPerKey)
	}
	return keys
}

// busiestClients counts NAME/TAG under NAME, or a hub with a thousand tags would never show.
func busiestClients(clients []Source, most int) []Source {
	return busiest(clients, most, func(client string) string {
		name, _, _ := strings.Cut(client, "/")
		return name + "/*"
	})
}

// busiest adds up the parts by group. A sum has its group's name unless all its parts have the same.
func busiest(parts []Source, most int, groupOf func(string) string) []Source {
	sums, places := []Source{}, map[string]int{}
	for _, part := range parts {
		if part.Name == "" {
			continue
		}
		group := groupOf(part.Name)
		place, known := places[group]
		if !known {
			place = len(sums)
			places[group], sums = place, append(sums, Source{Name: part.Name})
		}
		sum := &sums[place]
		if sum.Name != part.Name {
			sum.Name = group
		}
		sum.Rate, sum.Samples, sum.Clients = sum.Rate+part.Rate, sum.Samples+part.Samples, append(sum.Clients, part.Clients...)
	}
	slices.SortFunc(sums, func(a, b Source) int { return cmp.Or(cmp.Compare(b.Rate, a.Rate), cmp.Compare(a.Name, b.Name)) })
	return sums[:min(len(sums), most)]
}

func beyondChance(sources []Source) []Source {
	return slices.DeleteFunc(sources, func(s Source) bool { return s.Samples < leastSamples })
}
