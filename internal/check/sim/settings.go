package sim

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"quillmesh.dev/quillmesh/internal/core/replica"
	"quillmesh.dev/quillmesh/internal/core/service"
	"quillmesh.dev/quillmesh/internal/core/setting"
	"quillmesh.dev/quillmesh/internal/mesh"
	"quillmesh.dev/quillmesh/internal/problem"
)

// settings is what the oracle knows of the settings that clients race to change.
type settings struct {
	folders   []string // documents that have only settings. They share a shard with the ones that the oracle follows.
	changes   []*settingChange
	values    map[settingVersion]setting.Value
	successor map[settingVersion]*settingChange
	Settings  SettingsCoverage
}

// SettingsCoverage counts what a run with settings reached.
type SettingsCoverage struct{ Applied, Refused, Repeated, Late, Limits, Erased, KeptByHold int }

type subject struct {
	doc  string
	kind setting.Kind
}

type settingVersion struct {
	subject
	etag string
}

// settingChange is one client's change, of which any number of copies may be on their way.
type settingChange struct {
	replaces settingVersion
	value    setting.Value
	erases   bool
	key      string
	first    *replica.Answer // that said what became of it
}

// RunWithSettings is Run with clients that also change settings, and whose requests are held back for up to many seconds.
func RunWithSettings(seed uint64, trace io.Writer) (SettingsCoverage, error) {
	setup := drawSetup(seed)
	setup.Settings, setup.AllShards = true, false
	w := NewWorld(seed, setup, trace)
	w.values, w.successor = map[settingVersion]setting.Value{}, map[settingVersion]*settingChange{}
	_, err := w.runSeed(seed)
	return w.Settings, err
}

// nameInShard is a name that no other document has.
func (w *World) nameInShard(prefix string) (name string) {
	for n := 0; name == "" || mesh.ShardOf(name) != mesh.ShardOf(w.setup.Docs[0]); n++ {
		name = fmt.Sprintf("%s-%d.", prefix, n)
	}
	return name
}

// route is a document in the shard that keeps a setting.
func (s subject) route() string {
	if s.doc == "" {
		return docIn[service.ClusterShard]
	}
	return s.doc
}

// askAbout sends a request about a setting. What follows runs as an event of its own, outside the replica's cycle.
func (w *World) askAbout(p *process, s subject, request replica.Request, then func(replica.Answer)) {
	w.submit(p, s.route(), &pendingRequest{request: request, apart: true, then: func(a replica.Answer) { w.after(0, func() { then(a) }) }})
}

// readAndSet reads a setting's version and changes it, at one process, as a node does for a request that names none.
func (w *World) readAndSet(p *process, set *replica.Set, then func(replica.Answer)) {
	s := subject{set.Doc, set.Kind}
	w.askAbout(p, s, &replica.Get{Doc: set.Doc, Kind: set.Kind, Fresh: true}, func(read replica.Answer) {
		if read.Err != nil {
			then(read)
			return
		}
		set.IfMatch, set.UseChecked = []string{read.ETag}, true
		w.askAbout(p, s, set, then)
	})
}

func limitChange(limit int64) *replica.Set {
	return &replica.Set{Kind: setting.Limit, Value: setting.Value{Numbers: [2]int64{limit}}}
}

func (w *World) changeLimit(limit int64) {
	w.limits = append(w.limits, limit)
	w.readAndSet(w.anyProcess(), limitChange(limit), func(a replica.Answer) {
		if a.Err == nil {
			w.Limits++
		} else if a.Err.Code == problem.BadRequest {
			w.failf("a limit of %d: %v", limit, a.Err)
		}
	})
}

func (w *World) newFolder(p *process) {
	name := w.nameInShard("folder-" + w.newID())
	w.askAbout(p, subject{doc: name}, &replica.Create{Doc: name}, func(a replica.Answer) {
		if a.Err == nil {
			w.folders = append(w.folders, name)
		}
	})
}

// actOnSetting has a client read a setting at one site, and send copies of a change to any.
func (w *World) actOnSetting() {
	if len(w.folders) == 0 || w.chance(0.05) {
		w.newFolder(w.anyProcess())
		return
	}
	s := subject{recent(w, w.folders), pick(w, setting.Title, setting.Budget, setting.LegalHold, setting.LegalHold)}
	if w.shards[0] == service.ClusterShard && w.chance(0.2) {
		s = subject{kind: setting.Limit}
	}
	w.readSetting(w.anyProcess(), s, w.chance(0.5), func(version settingVersion) {
		for range 1 + w.rand.IntN(2) {
			change := w.newChange(version)
			change.erases = s.kind == setting.LegalHold && w.chance(0.15) && !w.erasureSent(s.doc)
			for range 1 + w.rand.IntN(3) {
				w.after(w.spread(10*time.Second), func() { w.sendChange(w.anyProcess(), change, func(replica.Answer) {}) })
			}
		}
	})
}

func (w *World) erasureSent(doc string) bool {
	return slices.ContainsFunc(w.changes, func(c *settingChange) bool { return c.erases && c.replaces.doc == doc })
}

// newChange draws from few values, so that a setting often comes back to one that it had.
func (w *World) newChange(replaces settingVersion) *settingChange {
	change := &settingChange{replaces: replaces, key: w.newID()}
	switch n := w.rand.Int64N(2); replaces.kind {
	case setting.Title:
		change.value.Text = fmt.Sprint("title ", n)
	case setting.Limit:
		change.value.Numbers[0] = w.setup.Limit + n
		w.limits = append(w.limits, w.setup.Limit+n)
	default:
		change.value.Numbers[0] = n
	}
	w.changes = append(w.changes, change)
	return change
}

// readSetting checks that one version has one value, and that a fresh read has every change that was acknowledged.
func (w *World) readSetting(p *process, s subject, fresh bool, then func(settingVersion)) {
	replaced := maps.Clone(w.successor)
	w.askAbout(p, s, &replica.Get{Doc: s.doc, Kind: s.kind, Fresh: fresh}, func(a replica.Answer) {
		if a.Err != nil {
			return
		}
		version := settingVersion{s, a.ETag}
		if fresh && replaced[version] != nil {
			w.failf("settings: a fresh read gives %v, which had been replaced", version)
		}
		w.noteValue(version, a.Value)
		then(version)
	})
}

func (w *World) noteValue(version settingVersion, value setting.Value) {
	if first, seen := w.values[version]; seen && first != value {
		w.failf("settings: %v is both %v and %v", version, first, value)
	}
	w.values[version] = value
}

func (w *World) sendChange(p *process, change *settingChange, then func(replica.Answer)) {
	s, fence := change.replaces.subject, service.Fence{IfMatch: []string{change.replaces.etag}, Key: change.key}
	var request replica.Request = &replica.Set{Doc: s.doc, Kind: s.kind, Value: change.value, Fence: fence, UseChecked: true}
	if change.erases {
		request = &replica.Erase{Doc: s.doc, Fence: fence}
	}
	if other := w.successor[change.replaces]; other != nil && other != change {
		w.Settings.Late++
	}
	w.askAbout(p, s, request, func(a replica.Answer) {
		if a.Err == nil || a.Err.Code == problem.Changed || a.Err.Code == problem.LegalHold || a.Err.Code == problem.LimitTooLow {
			w.judgeChange(change, a)
		} else if a.Err.Code == problem.IDReused || a.Err.Code == problem.BadRequest {
			w.failf("settings: change %s gets %v", change.key, a.Err)
		}
		then(a)
	})
}

// judgeChange checks that every copy of a change gets one answer, and that no two changes replace one version.
func (w *World) judgeChange(change *settingChange, a replica.Answer) {
	outcome := func(a *replica.Answer) string { return fmt.Sprint(a.Err, a.ETag, a.Value) }
	if first := change.first; first != nil {
		if w.Settings.Repeated++; outcome(first) != outcome(&a) {
			w.failf("settings: change %s got %s, and then %s", change.key, outcome(first), outcome(&a))
		}
		return
	}
	change.first = &a
	made := settingVersion{change.replaces.subject, a.ETag}
	switch {
	case a.Err != nil && a.Err.Code == problem.LegalHold:
		w.Settings.KeptByHold++
		return
	case a.Err != nil:
		w.Settings.Refused++
		return
	case w.successor[change.replaces] != nil:
		w.failf("settings: changes %s and %s both replace %v", w.successor[change.replaces].key, change.key, change.replaces)
	case change.erases && w.values[change.replaces].On():
		w.failf("settings: %s is erased under a legal hold", change.replaces.doc)
	case change.erases:
		w.Settings.Erased++
	case made == change.replaces:
		w.failf("settings: change %s leaves the version as it was", change.key)
	case made.kind == setting.Limit:
		w.Settings.Limits++
	}
	w.successor[change.replaces] = change
	if !change.erases {
		w.Settings.Applied++
		w.noteValue(made, change.value)
	}
}

// awaitAnswer gives an error if none comes.
func (w *World) awaitAnswer(send func(then func(replica.Answer))) (answer replica.Answer) {
	answered := false
	send(func(a replica.Answer) { answer, answered = a, true })
	if !w.runUntil(10*time.Second, func() bool { return answered }) {
		answer.Err = problem.New(problem.CutOff, "no answer")
	}
	return answer
}

// expectSettingsDecided has a site change each setting of a new document, whether or not the third site can be reached.
func (w *World) expectSettingsDecided(p *process) {
	doc := w.nameInShard("probe-" + w.newID())
	w.call(p, doc, &pendingRequest{request: &replica.Create{Doc: doc}, apart: true})
	for _, kind := range []setting.Kind{setting.LegalHold, setting.Title, setting.Budget} {
		if a := w.awaitAnswer(func(then func(replica.Answer)) { w.readAndSet(p, &replica.Set{Doc: doc, Kind: kind}, then) }); a.Err != nil {
			w.failf("stuck: %s does not change a %v: %v%s", p.name(), kind, a.Err, w.describe())
		}
	}
}

// auditSettings sends every change once more, so that all have an answer. Each site must then be at the version that those lead to.
func (w *World) auditSettings() {
	for _, change := range w.changes {
		w.awaitAnswer(func(then func(replica.Answer)) { w.sendChange(w.sites[w.anySite()].process, change, then) })
	}
	for _, doc := range w.folders {
		for _, kind := range []setting.Kind{setting.Title, setting.Budget, setting.LegalHold} {
			var found []string
			for _, s := range w.sites {
				a := w.call(s.process, doc, &pendingRequest{request: &replica.Get{Doc: doc, Kind: kind, Fresh: true}, apart: true})
				version := settingVersion{subject{doc, kind}, a.ETag}
				if found = append(found, fmt.Sprint(a.Err, a.ETag, a.Value)); found[0] != found[len(found)-1] || w.successor[version] != nil {
					w.failf("settings: the %v of %s ends as %q", kind, doc, found)
				}
			}
		}
	}
}
