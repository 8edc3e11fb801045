package pool

import (
	"math"
	"time"

	"quillmesh.dev/quillmesh/internal/mesh"
)

// memory is the time constant over which an account averages its spending.
const memory = time.Second

// pause is how long without an edit shows that spending has stopped.
const pause = 100 * time.Millisecond

// demand estimates how fast an account spends.
type demand struct {
	rate    float64 // Tokens a second.
	counted float64 // Tokens since at.
	at      mesh.Instant
	lastAt  mesh.Instant // When it last spent.
}

func (d *demand) count(tokens int64) { d.counted += float64(tokens) }

func (d *demand) update(now mesh.Instant) {
	if d.rate > 0 {
		d.rate *= math.Exp(-max(now.Sub(d.at), 0).Seconds() / memory.Seconds())
	}
	d.rate += d.counted / memory.Seconds()
	if d.rate < 0.5 {
		d.rate = 0
	}
	if d.counted > 0 {
		d.lastAt = now
	}
	d.counted, d.at = 0, now
}

// imminent is what the account would spend itself before a gift of it could be
// spent elsewhere. It is 0 as soon as spending pauses, so that the last tokens can be gathered.
func (d *demand) imminent() int64 {
	if d.at.Sub(d.lastAt) > pause {
		return 0
	}
	return whole(d.rate * askLife.Seconds())
}

// rounded keeps five bits of the rate, so that an account that has fallen idle reports seldom.
func (d *demand) rounded() int64 {
	fraction, exponent := math.Frexp(d.rate)
	return whole(math.Ceil(math.Ldexp(math.Round(fraction*32)/32, exponent)))
}
