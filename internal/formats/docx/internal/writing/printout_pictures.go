package writing

import (
	"cmp"
	"encoding/base64"
	"io"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"quillmesh.dev/quillmesh/internal/formats/docx/internal/wordfile"
	"quillmesh.dev/quillmesh/internal/ooxml"
)

// A gallery gathers the pictures of a Printout, each once.
type gallery struct {
	file     wordfile.File
	pictures map[string]string
	room     int // for more of their bytes
}

var browsersDraw = []string{"image/png", "image/jpeg", "image/gif", "image/bmp", "image/webp", "image/svg+xml"}

// picture reads a shape that is filled with one. It has the size of its frame, unless it is one of a group.
func (g *gallery) picture(shape *ooxml.Node, frame PrintedRun, related []ooxml.Relationship) PrintedRun {
	run, fill, old := frame, childNamed(shape, "blipFill"), childNamed(shape, "imagedata")
	if own := cmp.Or(childNamed(childNamed(childNamed(shape, "spPr"), "xfrm"), "ext"), shape); sizeOf(own).Width > 0 {
		size := sizeOf(own)
		run.Width, run.Height = min(size.Width, cmp.Or(frame.Width, size.Width)), min(size.Height, cmp.Or(frame.Height, size.Height))
	}
	run.Crop = CropOf(childNamed(fill, "srcRect"), old)
	id := cmp.Or(childNamed(fill, "blip").Attr("embed"), old.Attr("id"))
	i := slices.IndexFunc(related, func(r ooxml.Relationship) bool { return r.ID == id })
	if i < 0 || !g.file.Has(related[i].Target) {
		run.Undrawn = "picture that is not in the file"
	} else if run.Undrawn = g.load(related[i].Target); run.Undrawn == "" {
		run.Picture = related[i].Target
	}
	return run
}

// load says what a picture is if it cannot be drawn.
func (g *gallery) load(part string) (undrawn string) {
	if g.pictures[part] != "" {
		return ""
	}
	kind := strings.Replace(strings.ToLower(g.file.ContentType(part)), "image/jpg", "image/jpeg", 1)
	if !slices.Contains(browsersDraw, kind) {
		return strings.ToUpper(strings.TrimPrefix(path.Ext(part), ".")) + " picture"
	}
	var content []byte
	packed, err := g.file.Open(part)
	if err == nil {
		content, err = io.ReadAll(io.LimitReader(packed, int64(g.room)+1))
	}
	switch {
	case err != nil:
		return "damaged picture"
	case len(content) > g.room:
		return "very large picture"
	}
	g.pictures[part], g.room = "data:"+kind+";base64,"+base64.StdEncoding.EncodeToString(content), g.room-len(content)
	return ""
}

// childNamed does not look at the prefix, which each kind of drawing has its own of.
func childNamed(n *ooxml.Node, local string) *ooxml.Node {
	for child := range n.Children() {
		if child.Local() == local {
			return child
		}
	}
	return nil
}

// frameOf is a run of the size that a drawing takes up.
func frameOf(drawing *ooxml.Node) (frame PrintedRun) {
	drawing.Walk(func(n *ooxml.Node) bool {
		if frame.Width == 0 {
			frame = sizeOf(n)
		}
		return frame.Width == 0
	})
	return frame
}

var (
	lengthInStyle = regexp.MustCompile(`(?:^|;)\s*(width|height):\s*([\d.]+)(pt|in|cm|mm|px)`)
	pointsPerUnit = map[string]float64{"pt": 1, "in": 72, "cm": 72 / 2.54, "mm": 72 / 25.4, "px": 0.75}
)

// sizeOf reads an extent of DrawingML, or the style of a shape of VML.
func sizeOf(n *ooxml.Node) PrintedRun {
	const unitsPerPoint = 12700
	width, _ := n.Int("cx")
	height, _ := n.Int("cy")
	points := map[string]float64{"width": float64(width) / unitsPerPoint, "height": float64(height) / unitsPerPoint}
	for _, length := range lengthInStyle.FindAllStringSubmatch(n.Attr("style"), -1) {
		number, _ := strconv.ParseFloat(length[2], 32)
		points[length[1]] = min(number, 1e6) * pointsPerUnit[length[3]]
	}
	return PrintedRun{Width: points["width"], Height: points["height"]}
}

// CropOf matters beyond looks: what was cut off is still in the picture's bytes. DrawingML counts in 100,000ths, and VML in 65,536ths.
func CropOf(rectangle, old *ooxml.Node) (crop []float64) {
	for _, edge := range []string{"left", "top", "right", "bottom"} {
		share, _ := rectangle.Int(edge[:1])
		digits, isFraction := strings.CutSuffix(old.Attr("crop"+edge), "f")
		oldShare, err := strconv.ParseFloat(digits, 32)
		if err != nil || !(oldShare > -1e6 && oldShare < 1e6) {
			oldShare = 0
		} else if isFraction {
			oldShare /= 65536
		}
		crop = append(crop, float64(share)/100_000+oldShare)
	}
	if !slices.ContainsFunc(crop, func(share float64) bool { return share != 0 }) {
		return nil
	}
	return crop
}

// kindOfDrawing names one that has no picture and no words. It is empty for a mere rule, which says nothing.
func kindOfDrawing(drawing *ooxml.Node) string {
	const thickestRule = 4 // points
	switch frame := frameOf(drawing); {
	case strings.Contains(drawing.Raw, "/chart"):
		return "chart"
	case strings.Contains(drawing.Raw, "/diagram"):
		return "diagram"
	case drawing.Name == "object":
		return "embedded file"
	case min(frame.Width, frame.Height) <= thickestRule && max(frame.Width, frame.Height) > 0:
		return ""
	}
	return "shape"
}
