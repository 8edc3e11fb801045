package routes

import "time"

// A link between sites that works, but lags, would keep both ends stale for as long as that lasts. So its messages go by the third site,
// if neither of that one's links lags. The link still counts as direct, since nothing on it is lost.

// laggingPrefix goes before a name in an advertisement, to say that the link to that node lags. No name begins with it.
const laggingPrefix = "/"

// Bypass is the link to the node that relays for a direct link while that lags, or nil.
func (l *Link) Bypass() *Link { return l.bypass }

func (l *Link) lags() bool { return l.laggingSince != 0 }

func (l *Link) noteLag(now time.Duration) {
	if lags := l.direct && !l.sound; lags != l.lags() {
		if l.laggingSince, l.router.advertisedStale = 0, true; lags {
			l.laggingSince = now
		}
	}
}

// chooseBypass does not act on one late heartbeat, which may only tell of a pause. But it does not leave a relay for a link that lags.
func (l *Link) chooseBypass(now time.Duration) *Link {
	here, there := SiteOf(l.router.self), SiteOf(l.name)
	if !l.lags() || here == there || l.bypass == nil && l.via == nil && now-l.laggingSince < LaggingFrom {
		return nil
	}
	able := func(r *Link) bool {
		isThird := r != nil && SiteOf(r.name) != here && SiteOf(r.name) != there
		return isThird && !r.removed && r.sound && r.best.reaches[l.name] && !r.best.reaches[laggingPrefix+l.name]
	}
	for _, r := range append([]*Link{l.bypass, l.via}, l.router.links...) {
		if able(r) {
			return r
		}
	}
	return nil
}
