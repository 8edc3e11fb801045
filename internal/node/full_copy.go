package node

import "math"

// timeToCopy is the seconds that this node needs for so many bytes at the rate of its latest copies, or 0 if none are coming.
func (n *Node) timeToCopy(bytes int) int64 {
	rate := n.links.CopyRate()
	if rate == 0 {
		return 0
	}
	return max(int64(math.Ceil(float64(bytes)/rate)), 1)
}

// timeToFullCopy is the longest that any of a site's replicas needs, or 0 if one of them cannot tell.
func timeToFullCopy(shards []ShardStatus) (seconds int64) {
	for _, s := range shards {
		if !s.Backfilled && s.FullCopyInSeconds == 0 {
			return 0
		}
		seconds = max(seconds, s.FullCopyInSeconds)
	}
	return seconds
}
