// Package deals plays whole negotiations on real processes, and judges only the copy for signing. Unless that is refused:
//
//  1. Once. No clause is signed twice. None is missing unless somebody asked to remove it.
//  2. Whole. Each signed word and figure is in its own clause, and one author meant it whole.
//  3. Same. A move changes nothing else. Rewordings and comments stay. Reverted and rejected words go.
//  4. Quiet. If nothing raced, it is not refused.
//
// The oracle knows what each author meant to write, and nothing of how edits merge.
package deals
