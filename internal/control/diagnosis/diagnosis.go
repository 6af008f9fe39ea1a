// Package diagnosis answers an operator's three questions: which keys and clients make the load, where slow
// writes wait, and when each disk will be full. Every node gives its Findings, and Of puts them together.
//
// Keys and clients' names are users' data. They travel only when an admin asks, and so are in no report, log or metric.
package diagnosis

import (
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/engine/observe"
	"github.com/parcelwise/waybill/internal/model/call"
)

// Path is where a node's peer port has its Findings.
const Path = "/findings"

// Findings are one node's part. Their size grows with the zones, but not with the load or the nodes.
type Findings struct {
	Cluster string         `json:"cluster"`
	Node    cluster.NodeID `json:"node"`
	// Rate, Keys and Clients are of the requests that clients sent to this node, whichever owns them.
	Rate    float64       `json:"rate"`
	Keys    []Source      `json:"keys"`
	Clients []Source      `json:"clients"`
	Waits   observe.Waits `json:"waits"`
	Nearest Nearest       `json:"nearest"`
	Disk    Disk          `json:"disk"`
}

// Find sums up what a node has seen. A read has no client, so it counts under its token's name.
func Find(m *cluster.Map, self cluster.Node, seen observe.Seen, tokens map[call.Sender]string) Findings {
	// A node tells of more than are listed, as what is twentieth on every node may be first in all.
	const told = 3 * listed
	nearest := nearestOf(m, self, seen.Quickest)
	findings := Findings{Cluster: m.ID, Node: self.ID, Waits: withWorstLinks(m, seen.Waits, nearest), Nearest: nearest}
	var keys, clients []Source
	for _, sample := range seen.Samples {
		client := Source{Name: sample.Client, Rate: sample.Rate, Samples: 1}
		if client.Name == "" {
			client.Name = tokens[sample.Sender]
		}
		findings.Rate, clients = findings.Rate+sample.Rate, append(clients, client)
		for _, key := range sample.Keys {
			keys = append(keys, Source{Name: key, Rate: sample.Rate, Samples: 1, Clients: []Source{client}})
		}
	}
	findings.Keys, findings.Clients = busiestKeys(keys, told), busiestClients(clients, told)
	return findings
}

// Diagnosis is of the whole cluster, over the last observe.Seconds.
type Diagnosis struct {
	// Rate is all requests a second.
	Rate    float64  `json:"rate"`
	Keys    []Source `json:"keys"`
	Clients []Source `json:"clients"`
	// Places has those that are slow, worst first, and then the slowest of each other kind. MoreSlow were left out.
	Places   []Place `json:"places"`
	MoreSlow int     `json:"more_slow,omitempty"`
	// Disks begin with the first to fill, or else the fullest.
	Disks []Disk `json:"disks"`
	// Silent are the nodes that did not answer. All of the above lacks their part.
	Silent []string `json:"silent,omitempty"`
}

// Of puts together the findings of those of m's nodes that answered.
func Of(m *cluster.Map, all map[cluster.NodeID]Findings) Diagnosis {
	d := Diagnosis{Disks: []Disk{}}
	for _, node := range m.Nodes {
		findings, answered := all[node.ID]
		if !answered {
			d.Silent = append(d.Silent, node.Name)
			continue
		}
		d.Rate, d.Keys, d.Clients = d.Rate+findings.Rate, append(d.Keys, findings.Keys...), append(d.Clients, findings.Clients...)
		if findings.Disk.Node = node.Name; findings.Disk.Size > 0 {
			d.Disks = append(d.Disks, findings.Disk)
		}
	}
	d.Keys, d.Clients = beyondChance(busiestKeys(d.Keys, listed)), beyondChance(busiestClients(d.Clients, listed))
	d.Places, d.MoreSlow = worstPlaces(placesOf(m, all))
	sortDisks(d.Disks)
	return d
}
