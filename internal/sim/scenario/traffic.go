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
	Pushes         []Probes        `yaml:"pushes"`
	Transfers      []Transfers     `yaml:"transfers"`
	Grants         []Grant         `yaml:"grants"`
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

// DialMode says which call of the SDK carries a request.
type DialMode string

const (
	// DialEarly sends the request as early data.
	DialEarly DialMode = "early"
	// DialPlain writes the request after the host has accepted, as `tunnel` and `proxy` do.
	DialPlain DialMode = "plain"
	// DialIdempotent sends the request as early data that may reach several hosts.
	DialIdempotent DialMode = "idempotent"
)

// ConnectStream is a Poisson process of connects by one group, or a periodic one.
type ConnectStream struct {
	Kind  ConnectKind `yaml:"kind"`
	Group string      `yaml:"group"`
	Dial  DialMode    `yaml:"dial"`
	// Rate is in connects per second, at offset 0.
	Rate float64 `yaml:"rate"`
	// Ramp changes the rate linearly from point to point, and then holds it.
	Ramp []RatePoint `yaml:"ramp"`
	// Lifetimes is a mixture of exponential distributions. If it is empty a
	// circuit closes after its reply.
	Lifetimes []Lifetime `yaml:"lifetimes"`
	// InitialCircuits are opened during set-up.
	InitialCircuits int `yaml:"initial_circuits"`
	// Period, in place of Rate, makes every device of the group connect once in each period.
	Period time.Duration `yaml:"period"`
	// Spread is the start of each period within which the devices' phases lie. The default is Period.
	Spread time.Duration `yaml:"spread"`
	// ReplyBytes defaults to Traffic.ReplyBytes.
	ReplyBytes int `yaml:"reply_bytes"`
	// AtSite dials the services of the device's own site.
	AtSite bool `yaml:"at_site"`
	// ToDevices dials a random device of Population.AddressableGroup by its name, which implies DialPlain.
	ToDevices bool `yaml:"to_devices"`
	// RedialWithin, if set, replaces each circuit that was reset by a warm connect, at a uniform time within it.
	RedialWithin time.Duration `yaml:"redial_within"`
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

// Probes are streams that carry sequence-checked messages for the whole run:
// one in each period, and one just after each router fault. In Traffic.Probes
// the device sends and the host echoes. In Traffic.Pushes only the host sends,
// and with no Period the stream is idle between faults.
type Probes struct {
	Count        int           `yaml:"count"`
	Group        string        `yaml:"group"`
	Period       time.Duration `yaml:"period"`
	PayloadBytes int           `yaml:"payload_bytes"`
}

// Direction is the way that a transfer's data flows.
type Direction string

// The directions, as seen from the device.
const (
	Download Direction = "download"
	Upload   Direction = "upload"
)

// Transfers are bulk transfers. Each of Count runs on one device, and starts again when it ends.
type Transfers struct {
	Count     int       `yaml:"count"`
	Group     string    `yaml:"group"`
	Direction Direction `yaml:"direction"`
	Bytes     int       `yaml:"bytes"`
}

// Grant creates a policy for dedicated devices, one in every region, which keep dialing for the whole run.
type Grant struct {
	At time.Duration `yaml:"at"`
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
	// ChangeRate counts writes that also change an identity, a service or a policy that the traffic uses, and leave access as it is.
	ChangeRate float64 `yaml:"change_rate"`
	// PredictsLosses asks the cluster what each outage of routers will do, and fails the run if the ground truth differs.
	PredictsLosses bool `yaml:"predicts_losses"`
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
		stream := &t.Connects[index]
		setDefault(&stream.Group, firstGroup)
		setDefault(&stream.Dial, DialEarly)
		setDefault(&stream.Spread, stream.Period)
		setDefault(&stream.ReplyBytes, t.ReplyBytes)
	}
	for index := range t.Pushes {
		setDefault(&t.Pushes[index].Group, firstGroup)
		setDefault(&t.Pushes[index].PayloadBytes, 64)
	}
	for index := range t.Transfers {
		setDefault(&t.Transfers[index].Group, firstGroup)
		setDefault(&t.Transfers[index].Direction, Download)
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
