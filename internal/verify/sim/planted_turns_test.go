package sim

func init() { plantedBugs = append(plantedBugs, plantedTurnBugs...) }

var plantedTurnBugs = []plantedBug{
	{
		name: "call-passes-a-held-one-after-a-move", breaks: TurnsKeepOrder, seeds: turnSeeds,
		file: "engine/core/turns.go",
		old:  "return s.heldIn == t.laps", new: "return s.owned",
	},
	{
		name: "held-calls-are-never-given-out", breaks: OneReply, seeds: turnSeeds,
		file: "engine/core/turns.go",
		old:  "append(l.calls, e.calls...)", new: "l.calls",
	},
	{
		name: "turn-brings-no-round", breaks: TurnsCome, seeds: turnSeeds,
		file: "engine/core/round.go",
		old:  "next = min(next, c.turns.due())", new: "",
	},
}
