// Package picture takes out of a picture's bytes what it does not show: comments, authors, places, dates and previews.
package picture

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"slices"
	"strings"
)

// Bare gives the same pixels without those. It leaves a picture as it is if it does not know its format, or cannot follow it.
func Bare(picture []byte) []byte {
	var bare []byte
	switch head := string(picture[:min(len(picture), 1024)]); {
	case strings.HasPrefix(head, "\x89PNG\r\n\x1a\n"):
		bare = barePNG(picture)
	case strings.HasPrefix(head, "\xff\xd8"):
		bare = bareJPEG(picture)
	case strings.HasPrefix(head, "GIF8"):
		bare = bareGIF(picture)
	case strings.HasPrefix(head, "II*\x00"), strings.HasPrefix(head, "MM\x00*"):
		bare = bareTIFF(picture)
	case strings.Contains(head, "<svg"):
		bare = aboutSVG.ReplaceAll(picture, nil)
	}
	if bare == nil {
		return picture
	}
	return bare
}

var aboutSVG = regexp.MustCompile(`(?s)<!--.*?-->|<metadata(\s[^>]*[^/])?>.*?</metadata>|<(title|desc)(\s[^>]*[^/])?>.*?</(title|desc)>|\s(sodipodi|inkscape):[\w-]+="[^"]*"`)

var drawnChunks = strings.Fields("IHDR PLTE IDAT IEND tRNS gAMA cHRM sRGB iCCP cICP sBIT bKGD pHYs acTL fcTL fdAT")

func barePNG(rest []byte) (bare []byte) {
	const signature, frame = 8, 12
	for bare, rest = slices.Clone(rest[:signature]), rest[signature:]; len(rest) >= frame; {
		length, kind := frame+int(binary.BigEndian.Uint32(rest)), string(rest[4:8])
		if length > len(rest) {
			break
		}
		if slices.Contains(drawnChunks, kind) {
			bare = append(bare, rest[:length]...)
		}
		if rest = rest[length:]; kind == "IEND" {
			return bare
		}
	}
	return nil
}

func bareJPEG(rest []byte) (bare []byte) {
	const end, scan, firstNote, comment = 0xd9, 0xda, 0xe0, 0xfe
	for bare, rest = slices.Clone(rest[:2]), rest[2:]; len(rest) >= 2 && rest[0] == 0xff; {
		kind := rest[1]
		switch {
		case kind == end:
			return append(bare, rest[:2]...)
		case kind == 0xff:
			rest = rest[1:]
			continue
		case len(rest) < 4:
			return nil
		}
		length := 2 + int(binary.BigEndian.Uint16(rest[2:]))
		for kind == scan && length+1 < len(rest) && (rest[length] != 0xff || rest[length+1] == 0 || rest[length+1]&0xf8 == 0xd0) {
			length++
		}
		if length < 4 || length > len(rest) {
			return nil
		}
		is := func(name string) bool { return bytes.HasPrefix(rest[4:length], []byte(name)) }
		switch {
		case kind < firstNote || kind != comment && (is("JFIF\x00") || is("ICC_PROFILE") || is("Adobe")):
			bare = append(bare, rest[:length]...)
		case is(exif):
			bare = append(bare, orientationOnly(rest[4+len(exif):length])...)
		}
		rest = rest[length:]
	}
	return nil
}

const exif = "Exif\x00\x00"

// orientationOnly keeps the one property that turns a photograph the right way up.
func orientationOnly(tiff []byte) (segment []byte) {
	const orientation = 274
	eachTag(tiff, func(order binary.ByteOrder, tag uint16, _ bool, value []byte) {
		if tag == orientation && len(value) == 2 && segment == nil {
			segment = binary.BigEndian.AppendUint16([]byte("\xff\xe1\x00\x22"+exif+"MM\x00*\x00\x00\x00\x08\x00\x01\x01\x12\x00\x03\x00\x00\x00\x01"), order.Uint16(value))
			segment = append(segment, make([]byte, 6)...)
		}
	})
	return segment
}

func bareGIF(rest []byte) (bare []byte) {
	const header, image, extension, end, control, descriptor = 13, 0x2c, 0x21, 0x3b, 0xf9, 10
	palette := func(flags byte) int { return int(flags>>7) * 3 << (flags&7 + 1) }
	if len(rest) < header || len(rest) < header+palette(rest[10]) {
		return nil
	}
	start := header + palette(rest[10])
	for bare, rest = slices.Clone(rest[:start]), rest[start:]; len(rest) > 0; {
		length := 2
		switch {
		case rest[0] == end:
			return append(bare, end)
		case rest[0] == image && len(rest) > descriptor:
			length = descriptor + palette(rest[descriptor-1]) + 1
		case rest[0] != extension:
			return nil
		}
		for length < len(rest) && rest[length] != 0 {
			length += 1 + int(rest[length])
		}
		if length++; length > len(rest) {
			return nil
		}
		if rest[0] == image || rest[1] == control || bytes.HasPrefix(rest[2:], []byte("\x0bNETSCAPE")) {
			bare = append(bare, rest[:length]...)
		}
		rest = rest[length:]
	}
	return nil
}

// bareTIFF blanks values where they lie, since offsets run through the whole file.
func bareTIFF(picture []byte) []byte {
	const xmp, firstPrivate, colourProfile = 700, 32768, 34675
	bare := slices.Clone(picture)
	eachTag(bare, func(_ binary.ByteOrder, tag uint16, isNote bool, value []byte) {
		if isNote || tag == xmp || tag >= firstPrivate && tag != colourProfile {
			clear(value)
		}
	})
	return bare
}

// eachTag says of each whether it is text, or lies in a directory about the camera or the place.
func eachTag(tiff []byte, visit func(order binary.ByteOrder, tag uint16, isNote bool, value []byte)) {
	const entry, text, camera, place, mostDirectories = 12, 2, 34665, 34853, 100
	order := binary.ByteOrder(binary.BigEndian)
	if len(tiff) < 8 {
		return
	} else if tiff[0] == 'I' {
		order = binary.LittleEndian
	}
	type directory struct {
		at     int
		isNote bool
	}
	queue, budget := []directory{{at: int(order.Uint32(tiff[4:]))}}, len(tiff) // Sound values do not overlap.
	for i := 0; i < min(len(queue), mostDirectories); i++ {
		at := queue[i].at
		if at == 0 || at+2 > len(tiff) {
			continue
		}
		last := at + 2 + entry*int(order.Uint16(tiff[at:]))
		if last+4 > len(tiff) {
			continue
		}
		queue = append(queue, directory{int(order.Uint32(tiff[last:])), queue[i].isNote})
		for e := range slices.Chunk(tiff[at+2:last], entry) {
			tag, kind, offset := order.Uint16(e), order.Uint16(e[2:]), int(order.Uint32(e[8:]))
			size := []int{0, 1, 1, 2, 4, 8, 1, 1, 2, 4, 8, 4, 8, 4, 0}[min(kind, 14)] * int(order.Uint32(e[4:]))
			switch isNote := queue[i].isNote || kind == text; {
			case tag == camera || tag == place:
				queue = append(queue[:min(len(queue), mostDirectories)], directory{offset, true})
			case size <= 4:
				visit(order, tag, isNote, e[8:8+size])
			case offset+size <= len(tiff) && size <= budget:
				budget -= size
				visit(order, tag, isNote, tiff[offset:offset+size])
			}
		}
	}
}
