package docx

import "context"

// Import reads a Word file. Its errors are the context's, or problems that a client may be told.
// Where authors are known by their credentials, markNames keeps the names in the file from passing for theirs.
func Import(ctx context.Context, bytes []byte, markNames bool, reserve Reserve) (*Imported, error) {
	return importFile(ctx, bytes, Options{MarkNames: markNames}, reserve, hashSources)
}
