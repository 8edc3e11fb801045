package report

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"quillmesh.dev/quillmesh/internal/check/verify/judge"
	"quillmesh.dev/quillmesh/internal/check/verify/record"
)

// AddFaults puts faults that were made from outside on a verdict's timeline. They play no part in the verdict.
// Each line is "FROM TO WHAT", in Unix seconds by recorder 0's clock.
func AddFaults(v *judge.Verdict, list string) error {
	for line := range strings.Lines(list) {
		fields := strings.Fields(line)
		if len(fields) == 0 {
			continue
		}
		var times [2]record.Time
		for i := range times {
			seconds, err := strconv.ParseFloat(fields[min(i, len(fields)-1)], 64)
			if err != nil || len(fields) < 3 {
				return fmt.Errorf("%q is not FROM TO WHAT, with times in Unix seconds", strings.TrimSpace(line))
			}
			times[i] = max(0, time.UnixMilli(int64(seconds*1000)).Sub(v.Header.Began))
		}
		v.Faults = append(v.Faults, &record.Fault{Kind: fields[2], What: strings.Join(fields[2:], " "), From: times[0], To: times[1], Over: times[1]})
	}
	return nil
}
