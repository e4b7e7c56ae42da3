package scenario

import "time"

// Traffic describes the offered load. All arrivals are open-loop.
type Traffic struct {
	// ServiceSkew is the Zipf exponent of the services' popularity.
	ServiceSkew  float64 `yaml:"service_skew"`
	RequestBytes int     `yaml:"request_bytes"`
	ReplyBytes   int     `yaml:"reply_bytes"`
	// ConnectTimeout counts from the intended start. A connect with no reply by then has failed.
	ConnectTimeout time.Duration   `yaml:"connect_timeout"`
	Connects       []ConnectStream `yaml:"connects"`
	Probes         Probes          `yaml:"probes"`
	Readers        Readers         `yaml:"readers"`
	Admin          Admin           `yaml:"admin"`
	Revocations    []Revocation    `yaml:"revocations"`
}

// ConnectKind says what a device does at an arrival.
type ConnectKind string

const (
	// Warm dials with the device's connection and session.
	Warm ConnectKind = "warm"
	// Cold drops an idle device's connection, token and cache, and then dials.
	Cold ConnectKind = "cold"
	// Forbidden dials a service that no policy grants to the device.
	Forbidden ConnectKind = "forbidden"
)

// ConnectStream is a Poisson process of connects by one group.
type ConnectStream struct {
	Kind  ConnectKind `yaml:"kind"`
	Group string      `yaml:"group"`
	// Rate is in connects per second, at offset 0.
	Rate float64 `yaml:"rate"`
	// Ramp changes the rate linearly from point to point, and then holds it.
	Ramp []RatePoint `yaml:"ramp"`
	// Lifetimes is a mixture of exponential distributions. If it is empty a
	// circuit closes after its reply.
	Lifetimes []Lifetime `yaml:"lifetimes"`
	// InitialCircuits are opened during set-up.
	InitialCircuits int `yaml:"initial_circuits"`
}

// RatePoint is a rate in connects per second at an offset.
type RatePoint struct {
	At   time.Duration `yaml:"at"`
	Rate float64       `yaml:"rate"`
}

// Lifetime is one component of a mixture.
type Lifetime struct {
	Share float64       `yaml:"share"`
	Mean  time.Duration `yaml:"mean"`
}

// Probes are streams that exchange sequence-checked data for the whole run.
type Probes struct {
	Count        int           `yaml:"count"`
	Group        string        `yaml:"group"`
	Period       time.Duration `yaml:"period"`
	PayloadBytes int           `yaml:"payload_bytes"`
}

// Readers are devices that look up their services through a different router each time.
type Readers struct {
	Count  int           `yaml:"count"`
	Period time.Duration `yaml:"period"`
}

// Admin is the administrators' load, in operations per second over all controllers.
type Admin struct {
	WriteRate            float64 `yaml:"write_rate"`
	ReadRate             float64 `yaml:"read_rate"`
	LinearizableReadRate float64 `yaml:"linearizable_read_rate"`
	Bursts               []Burst `yaml:"bursts"`
}

// Burst adds Writes writes, spread evenly from At over the duration Over.
type Burst struct {
	At     time.Duration `yaml:"at"`
	Over   time.Duration `yaml:"over"`
	Writes int           `yaml:"writes"`
}

// RevokedObject is the kind of object that a Revocation deletes.
type RevokedObject string

// The objects that a Revocation can delete.
const (
	RevokeIdentity RevokedObject = "identity"
	RevokePolicy   RevokedObject = "policy"
)

// Revocation ends the access of dedicated devices, one in every region, which
// keep a circuit open and keep dialing for the whole run.
type Revocation struct {
	At     time.Duration `yaml:"at"`
	Delete RevokedObject `yaml:"delete"`
}

func (t *Traffic) applyDefaults(firstGroup string) {
	setDefault(&t.RequestBytes, 256)
	setDefault(&t.ReplyBytes, 1024)
	setDefault(&t.ConnectTimeout, 10*time.Second)
	setDefault(&t.Probes.Group, firstGroup)
	setDefault(&t.Probes.Period, time.Second)
	setDefault(&t.Probes.PayloadBytes, 64)
	setDefault(&t.Readers.Period, time.Second)
	for index := range t.Connects {
		setDefault(&t.Connects[index].Group, firstGroup)
	}
}

// InterpolateRate returns the stream's rate at offset.
func (c *ConnectStream) InterpolateRate(offset time.Duration) float64 {
	previous := RatePoint{Rate: c.Rate}
	for _, next := range c.Ramp {
		if offset < next.At {
			fraction := float64(offset-previous.At) / float64(next.At-previous.At)
			return previous.Rate + fraction*(next.Rate-previous.Rate)
		}
		previous = next
	}
	return previous.Rate
}

// PeakRate returns the greatest rate of the stream.
func (c *ConnectStream) PeakRate() float64 {
	peak := c.Rate
	for _, point := range c.Ramp {
		peak = max(peak, point.Rate)
	}
	return peak
}
