package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// otherFormats end the names of files that are neither plain text nor a .docx. Plain text may have any other name.
var otherFormats = strings.Fields(`
	.doc .docm .dot .dotm .dotx .fodt .odt .ott .pages .rtf .wpd .wps
	.epub .htm .html .mht .mhtml .pdf .xps .eml .msg
	.odp .ods .ppt .pptx .xls .xlsx .jpeg .jpg .png .tif .tiff .7z .gz .tar .zip .zst`)

// checkFormat keeps such a file's markup from becoming a document, and plain text from going out under such a name.
func checkFormat(path string) error {
	if extension := strings.ToLower(filepath.Ext(path)); slices.Contains(otherFormats, extension) {
		return fmt.Errorf("%s: Quillmesh does not read or write %s files: use a .docx or a text file, and convert it in Word", path, extension)
	}
	return nil
}
