package sim

func init() { plantedBugs = append(plantedBugs, plantedTimeBugs...) }

// There is at least one for each rule of package clock, and of a shard's times.
var plantedTimeBugs = []plantedBug{
	// Rows.
	{
		name: "two-nodes-are-a-vote", breaks: TrueTime,
		file: "engine/clock/table.go",
		old:  "(t.voters+1)/2)", new: "1)",
	},
	{
		name: "rows-count-for-ever", breaks: TrueTime, script: "TestFewerThanHalfServeNothing",
		file: "engine/clock/table.go",
		old:  "t.held(r) <= t.patience && t.age(r) <= t.lease", new: "true",
	},
	{
		name: "rows-count-for-a-whole-lease", breaks: TrueTime, script: "TestFewerThanHalfServeNothing",
		file: "engine/clock/table.go",
		old:  "t.held(r) <= t.patience && ", new: "",
	},
	{
		name: "relays-make-rows-young", breaks: TrueTime,
		file: "engine/clock/table.go",
		old:  "c.own.mono-number(), number()+trip.Microseconds()", new: "c.own.mono-0*number(), 0*number()",
	},
	{
		name: "half-are-no-vote", breaks: TrueTime, seeds: ClockSeeds,
		file: "engine/clock/table.go",
		old:  "(t.voters+1)/2)", new: "t.voters/2+1)",
	},
	{
		name: "half-of-an-old-map-are-a-vote", breaks: TrueTime, script: "TestAnOldMapMakesNoMinorityHalf",
		file: "engine/clock/table.go",
		old:  "r.revision > t.own.revision", new: "false",
	},

	// The guess, the floor and the time that is told.
	{
		name: "guess-follows-steps", breaks: TrueTime,
		file: "engine/clock/clock.go",
		old:  "(own.uptime - c.steeredAt) / steering", new: "int64(1 << 60)",
	},
	{
		name: "guess-is-never-steered", breaks: TrueTime, script: "TestSteppedClocksAreFollowedSlowly",
		file: "engine/clock/clock.go",
		old:  "(own.uptime - c.steeredAt) / steering", new: "int64(0)",
	},
	{
		name: "floor-follows-one-guess", breaks: TrueTime,
		file: "engine/clock/clock.go",
		old:  "c.floor = max(c.floor, c.reached(", new: "c.floor = max(c.floor, own.guess, c.reached(",
	},
	{
		name: "own-guess-is-told", breaks: TrueTime,
		file: "engine/clock/clock.go",
		old:  ":= c.borneOut()", new: ":= own.guess",
	},
	{
		name: "floor-takes-a-logs-lead", breaks: TrueTime, script: "TestSmallLeapsDoNotAddUp",
		file: "engine/clock/clock.go",
		old:  "int64(time)-Lead(len(c.rows)).Microseconds()", new: "int64(time)",
	},
	{
		name: "floor-is-lost-in-a-restart", breaks: TrueTime, script: "TestStartOnSlowClocksResumesFromTheLog",
		file: "engine/clock/clock.go",
		old:  "floor: int64(saved.Floor), ", new: "",
	},
	{
		name: "the-boot-clock-is-not-asked", breaks: TokensEnd, script: "TestTokensThatEndInALongOutageStayEnded",
		file: "engine/clock/clock.go",
		old:  "saved.Mark+saved.Age", new: "saved.Mark",
	},

	// The stopwatch.
	{
		name: "stopwatch-counts-leaps", breaks: OnTime, script: "TestALeapOfAllErasesNothing",
		file: "engine/clock/clock.go",
		old:  "now.Stopwatch = c.stopwatch.run()", new: "now.Stopwatch = uint64(own.mono)",
	},
	{
		name: "stopwatch-is-the-owners-alone", breaks: OnTime, script: "TestOneFastClockShortensNoLife",
		file: "engine/clock/stopwatch.go",
		old:  "min(s.voted, s.ran+s.step)", new: "s.ran+s.step",
	},
	{
		name: "stopwatch-runs-slow", breaks: OnTime, seeds: ClockSeeds,
		file: "engine/clock/stopwatch.go",
		old:  "+ (s.ran+s.step)/drift", new: "- (s.ran+s.step)/10",
	},
	{
		name: "own-absence-never-counts", breaks: OnTime, script: "TestFaultsOfEachNodeInTurnPutOffNoDeadline",
		file: "engine/clock/stopwatch.go",
		old:  "t.reached(tally) - s.voted;", new: "int64(0);",
	},
	{
		name: "own-absence-needs-no-witness", breaks: OnTime, script: "TestALeapOfAllErasesNothing",
		file: "engine/clock/stopwatch.go",
		old:  "s.step > rise+tolerance", new: "false",
	},
	{
		name: "tallies-keep-no-reserve", breaks: OnTime, script: "TestFaultsOfEachNodeInTurnPutOffNoDeadline",
		file: "engine/clock/stopwatch.go",
		old:  "s.reserve = room", new: "s.reserve = 0",
	},

	// The odometer.
	{
		name: "heir-counts-from-the-decision", breaks: OnTime, script: "TestALifeCountsFromACommitByAnHeir",
		file: "engine/shard/age.go",
		old:  "r.got = max(r.got, from)", new: "",
	},
	{
		name: "a-wait-outlasts-its-commit", breaks: OnTime, seeds: ClockSeeds,
		file: "engine/owner/odometer.go",
		old:  "s.waiting[0].number <= o.pending.applied", new: "s.waiting[0].number <= o.pending.applied && (o.pending.last == nil || s.waiting[0].number+40 <= o.pending.applied)",
	},
	{
		name: "a-long-wait-closes-the-shard", breaks: OnTime, script: "TestAWaitPutsOtherDeadlinesOffByNoMoreThanItself",
		file: "engine/owner/odometer.go",
		old:  "} else if stood > 0 {", new: "} else if stood > 0 {\n\t\tif o.DeadlineWaits() {\n\t\t\ts.until = now.Mono + settleTime\n\t\t}",
	},
	{
		name: "no-age-is-heard", breaks: OnTime, script: "TestFaultsOfEachNodeInTurnPutOffNoDeadline",
		file: "engine/shard/age.go",
		old:  "m.Age != 0 &&", new: "false &&",
	},
	{
		name: "any-entrys-age-is-taken", breaks: OnTime, script: "TestTheAgeOfAnEarlierEntryShortensNoLife",
		file: "engine/shard/age.go",
		old:  " && r.endsWith(m.Last)", new: "",
	},
	{
		name: "nothing-is-skipped", breaks: OnTime, seeds: ExpiringSeeds,
		file: "engine/once/times.go",
		old:  "if excess > slack {", new: "if false {",
	},
	{
		name: "small-gains-are-forgiven", breaks: OnTime, script: "TestOneFastClockShortensNoLife",
		file: "engine/once/times.go",
		old:  "uint64(t.Excess)+step", new: "step",
	},
	{
		name: "expiry-by-cluster-time", breaks: OnTime, seeds: ExpiringSeeds,
		file: "engine/owner/expiry.go",
		old:  "record.Expired(head, o.times().Odometer())", new: "record.Expired(head, o.times().Time)",
	},
	{
		name: "new-owner-counts-from-its-start", breaks: OnTime, seeds: ClockSeeds,
		file: "engine/owner/owner.go",
		old:  "applied.Got,", new: "0,",
	},
	{
		name: "new-owner-counts-nothing", breaks: OnTime, script: "TestAFailoverPutsOffNoDeadline",
		file: "engine/owner/owner.go",
		old:  "applied.Got,", new: "env.Now.Moment,",
	},
	{
		name: "outcomes-go-by-cluster-time", breaks: FullWindow,
		file: "engine/once/times.go",
		old:  "minus(step, skip+owed)", new: "step",
	},
	{
		name: "owners-keep-the-first-setting", breaks: FullWindow, seeds: SettingSeeds,
		file: "engine/core/lane.go",
		old:  "l.shards.Owners.Policy.KeepOutcomes = c.layout.KeepOutcomes", new: "",
	},
	{
		name: "keeping-more-goes-by-cluster-time", breaks: FullWindow, seeds: SettingSeeds,
		file: "engine/once/kept.go",
		old:  "age >= span || t.KeptFrom == 0", new: "true",
	},
	{
		name: "keeping-more-revives-ids", breaks: TrueRefusals, seeds: SettingSeeds,
		file: "engine/once/times.go",
		old:  "max(at, min(next, due))", new: "min(next, due)",
	},
	{
		name: "new-gap-replaces-the-old", breaks: FullWindow, script: "TestOutcomesGoThoughOutagesKeepComing",
		file: "engine/once/times.go",
		old:  "next < due && gap.To == 0", new: "next < due",
	},

	// The window.
	{
		name: "retries-never-expire", breaks: FullWindow,
		file: "engine/once/times.go",
		old:  "return window + window/15, ", new: "return 2 * window, ",
	},
	{
		name: "jumps-age-ids", breaks: FullWindow, script: "TestAJumpAgesNoIdAndRevivesNone",
		file: "engine/once/times.go",
		old:  "minus(step, s.Jumped), window)", new: "step, window)",
	},
	{
		name: "only-the-last-jump-is-logged", breaks: FullWindow, script: "TestSeveralJumpsBetweenOwnersAgeNoId",
		file: "engine/clock/jumps.go",
		old:  "slices.Backward(js[:])", new: "slices.Backward(js[len(js)-1:])",
	},
	{
		name: "a-start-sees-no-jump", breaks: FullWindow, script: "TestAStartOnFastClocksAgesNoIdIfTheMachinesStayedUp",
		file: "engine/core/round.go",
		old:  "c.clock.SinceBoot(in.Boot)", new: "",
	},
	{
		name: "another-boots-clock-is-believed", breaks: FullWindow, script: "TestNoOutagePassesForAJump",
		file: "engine/core/open.go",
		old:  "saved.Run != config.Kept.Mark.Boot.Nonce", new: "false",
	},
	{
		name: "a-late-time-is-told-as-it-is", breaks: FullWindow, script: "TestAnIdFromALateOwnersTimeHasItsWholeWindow",
		file: "engine/owner/early.go",
		old:  "now.Behind - min(now.Behind, o.env.Policy.Grace())", new: "uint64(0)",
	},
	{
		name: "outages-age-no-id", breaks: FullWindow,
		file: "engine/once/times.go",
		old:  "minus(step, s.Jumped), window)", new: "minus(step, skip), window)",
	},
	{
		name: "young-id-loses-its-result", breaks: FullWindow,
		file: "engine/once/completion.go",
		old:  "record != nil && IsRetry(record, fingerprint)", new: "false",
	},

	// Order in cuts.
	{
		name: "no-write-waits-for-its-seq", breaks: WholeCuts,
		file: "engine/owner/early.go",
		old:  "if brief.Seq <= now.Cluster || ", new: "if true || ",
	},
	{
		name: "answer-is-before-its-entry", breaks: WholeCuts, script: "TestAnHeirAnswersWithNoTimeBeforeTheEntrys",
		file: "engine/owner/early.go",
		old:  "max(o.applied.Times.Time, now.Cluster+beyondGrace,", new: "max(now.Cluster+beyondGrace,",
	},

	// Tokens.
	{
		name: "mark-is-not-logged", breaks: TokensEnd, script: "TestTokensEndForGood",
		file: "engine/clock/clock.go",
		old:  "Mark{At: saved.Mark}", new: "Mark{}",
	},
	{
		name: "mark-is-not-passed-on", breaks: TokensEnd, script: "TestTokensEndForGood",
		file: "engine/clock/table.go",
		old:  "c.mark.Raise(uint64(mark))", new: "_ = mark",
	},
	{
		name: "mark-believes-a-start", breaks: TokensEnd, script: "TestFastClocksThatAreMendedEndNoToken",
		file: "engine/clock/mark.go",
		old:  "m.waited >= markWait", new: "true",
	},
}
