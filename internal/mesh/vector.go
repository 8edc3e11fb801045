package mesh

// Vector counts, for each site, a prefix of that site's entries (of a shard)
// or edits (of a document). At 64 bits it outlasts any load.
type Vector [Sites]uint64

// Includes reports whether v holds everything that w holds.
func (v Vector) Includes(w Vector) bool { return v[0] >= w[0] && v[1] >= w[1] && v[2] >= w[2] }

// Join is the least vector that includes both.
func (v Vector) Join(w Vector) Vector {
	return Vector{max(v[0], w[0]), max(v[1], w[1]), max(v[2], w[2])}
}

// Meet is the greatest vector that both include.
func (v Vector) Meet(w Vector) Vector {
	return Vector{min(v[0], w[0]), min(v[1], w[1]), min(v[2], w[2])}
}

// Sum is how many entries or edits v holds.
func (v Vector) Sum() uint64 { return v[0] + v[1] + v[2] }
