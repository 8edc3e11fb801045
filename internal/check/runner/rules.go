package main

import (
	"regexp"
	"strings"
)

// This file declares how each test runs. A test that it does not mention runs with the race detector, on shared cores;
// or, if it is long, without the detector, on quiet cores unless its package only computes.

// lane is how many cores a job's processes believe that they have. Some code takes other paths on fewer.
const lane = 8

// A need is what a job asks of the machine.
type need struct {
	cores    int     // it is pinned to so many
	busy     float64 // it keeps so many of them busy. Other jobs get the rest.
	parallel int     // how many of its tests or subtests may run at once
	yields   bool    // it only computes, so the jobs beside it come first
	first    bool    // it judges a time limit, so it runs before the others fill the machine
}

// quiet cores have nothing else on them. They are for tests that judge a time limit.
func quiet(cores int) need { return need{cores: cores, busy: float64(cores), parallel: 6, first: true} }

func shared(busy float64, parallel int) need {
	return need{cores: lane, busy: busy, parallel: parallel}
}

// computes counts for less than it uses, since it takes up the time in which the clusters beside it sleep.
func computes(threads int) need {
	return need{cores: lane, busy: 0.75 * float64(threads), parallel: threads, yields: true}
}

var computing = computes(1)

// A rule gives a need to what it matches: "build folder test", a web test's file, or a target.
type rule struct {
	matches *regexp.Regexp
	need
}

func these(n need, patterns ...string) rule {
	return rule{regexp.MustCompile(strings.Join(patterns, "|")), n}
}

// declared is searched in order. A run prints how many cores each job used, beside how many it declared.
var declared = []rule{
	// These judge a time limit, or keep up a rate. So may any long test that is not named here, which gets four quiet cores.
	these(quiet(8), `^plain internal/check/bench .*(`+loaded+`)`),
	these(quiet(8), `OverloadedNodesGoOn`),                   // The load must not take the nodes' cores.
	these(quiet(8), `LostSnapshot`, `ALostRequestForChunks`), // These must reset a link while a message is on it.
	these(quiet(4), `^race internal/node/peer `, `ASlow(Import|Export)IsAnswered`, `AConflictOfManyPatchesIsListedInTime`, `AnEditCostsANodesHandlers`),
	these(quiet(2), `PurgingOneConflict`, `ASiteWhoseLoopHangs`, `ASiteWithA(Full|Hung)Disk`,
		`ANeighbourTakesTheShards`, `ANodeThatIsSlowToOpenItsDisk`, `WhileASiteIsSlow`, `ACutOffSiteServesReadsBeside`, `AVersionIsNamedThough`, `AStopThatRunsOut`),
	these(need{cores: 2, busy: 2, parallel: 1, first: true}, `^race internal/(node/feed|lab) `, `SalvageDoesNotLinger`, `TestReadOutlivesAKill`, `NoNodeAllowsChangesByAnOldList`,
		`ALargeReadDoesNotWaitBehind`, `EditThatWaitsInItsReplica`, `ThePoolIsNotStaleWhileAShardMoves`, `EditsThatCrowdShareRequests`),

	// Long tests that judge memory under a flood.
	these(shared(3, 6), `^plain internal/check/spending .*(ToTheMemoryBudget|AndTheMemoryBudget)`),
	// Long tests that mostly wait.
	these(shared(0.5, 6), `SlowBackupKeepsNoErasedText`, `OneOfTwoContentsUnderAnID`, `ARetiredSiteEndsTheWait`, `ALoweredLimitBindsOnADate`,
		`^plain internal/check/spending .*(Midnight|ADayThatEnded|YesterdaysLeftover|MintsNoTokens|429AfterARaise)`),
	// Long tests that judge only answers.
	these(shared(1, 6), `^plain internal/check/conformance .*(GivenUp|AnEmptyRevert|ARepeatedDecision|TooOld)`,
		`ShutOutUserStaysOut`, `ADocumentLoadsFromADiskOfAnEarlierBuild`),
	these(shared(1, 6), `^plain internal/check/conformance .*(RenamedRetr|ARetryUnderAnotherRealName|AReplaceThatHasBecomeAmbiguous)`,
		`^plain internal/check/conformance .*(ASettlementAfterExpiry|WordingsOutlastExpiry|TheRetryOfAnOutdatedSuggestion)`,
		`FormattingThatRacedAtSitesOfTheLastRelease`, `ErasedTextLeavesAStoreThatWasSetAsideThough`),
	these(shared(2, 6), `^plain internal/check/conformance .*(AfterAnUpgrade|AnUpgradeKeeps|ChangesOfFormat8|AnOldSuggestionConflictsOnly|ConvertedCopies)`),
	these(shared(2, 2), `^plain internal/check/cold `),

	these(shared(2, 3), `^plain internal/check/restoring .*(ARestoreHasWhat|ASecondRestore|DifferentMoments|ARestoreInPlace)`),

	// Short tests whose clusters are under load.
	these(shared(3, 2), `^race internal/check/(verify|verify/calls|verify/reviews|attack|bench) `),
	these(shared(1.5, 1), `^race internal/node(/format2)? `),
	these(shared(3, 1), `^web/browser/(failover|presses|retyping)\.`), // These judge how soon a page acts.
	these(shared(1.25, 1), `^web/browser/`),

	// These use every core that they can get.
	these(computes(4), `^plain internal/check/sim `, `^\w+ internal/check/model `, `^lint$`),
	// These may too, but mostly wait for their slowest seed.
	these(need{cores: lane, busy: 1.75, parallel: 4, yields: true}, `^race internal/check/sim `, `^\w+ internal/core/text Test(AgreesWithModel|BatchesAgreeWithApply)$`),
}

func needOf(t test, clustered, long bool) need {
	usual := shared(1, 1)
	switch {
	case long && clustered:
		usual = quiet(4)
	case onlyComputes(t.dir):
		usual = computing
	case long:
		usual = quiet(2)
	}
	return declaredNeed(t.String(), usual)
}

func declaredNeed(name string, usual need) need {
	for _, rule := range declared {
		if rule.matches.MatchString(name) {
			return rule.need
		}
	}
	return usual
}

// startsNodes matches the imports by which a test can start a node.
var startsNodes = regexp.MustCompile(`/internal/lab(/|$)|^os/exec$`)

var (
	pure    = regexp.MustCompile(`^internal/(core/|check/model|check/sim$|prose$|ooxml|formats/docx($|/))`)
	notPure = regexp.MustCompile(`^internal/core/(capacity|chunk)$`)
)

// onlyComputes says whether a package's tests run twice, since the race detector leaves time for far fewer seeds.
func onlyComputes(dir string) bool { return pure.MatchString(dir) && !notPure.MatchString(dir) }

// In these the test's own process makes the load and carries the links, which it cannot do under the detector.
const loaded = `ASiteKilledAndWipedAtPeak|NoSplitNearTheLimit|CanSpend`

// tooSlowForDetector matches "folder test".
var tooSlowForDetector = regexp.MustCompile(`^internal/check/bench .*(` + loaded + `)` +
	`|^internal/core/text .*(ColdHistoryIsSmall|OldVersions|ManyRivals|LoadIsTheSame|Forgery|TestWeight|PiecesAgree|FollowAgrees)`)

// flagsOf gives the short tests' own flags.
func flagsOf(b build, dir string) []string {
	return strings.Fields(map[string]string{
		"plain internal/core/text": "-seeds 160",
		"race internal/check/sim":  "-seeds 20", // Seeds that run side by side show whether replicas share anything.
	}[string(b)+" "+dir])
}
