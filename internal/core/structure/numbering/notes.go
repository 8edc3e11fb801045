package numbering

// NoteRule is zero for notes that are counted from 1 through the whole document.
type NoteRule struct {
	Restarts bool   `json:",omitempty"` // at the section's start
	Offset   int    `json:",omitempty"` // is added to the count
	Format   string `json:",omitempty"` // takes the place of the format that each note has
}
