package operator

import (
	"bytes"
	"context"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/lantern-trust/lantern/internal/base/pace"
	"github.com/lantern-trust/lantern/internal/operator/config"
	"github.com/lantern-trust/lantern/internal/protocol/line"
)

// apply takes the settings that need no restart.
func (o *Operator) apply(c *config.Config) {
	o.acmeServer.SetLimits(c.ACME)
	o.validator.Refuse(c.Refusals())
}

// followConfig applies the configuration file whenever it has changed, until ctx ends. It waits
// for two looks that agree, since a file that is half written can be valid.
func (o *Operator) followConfig(ctx context.Context) error {
	refused := promauto.With(o.metrics).NewGauge(prometheus.GaugeOpts{
		Name: "lantern_config_refused", Help: "1 while the configuration file has an error, so that earlier settings stay in force.",
	})
	var last []byte
	for path, judged := o.config.File(); path != "" && pace.For(ctx, time.Second); {
		text, _ := os.ReadFile(path) // Load says why it cannot be read.
		if bytes.Equal(text, last) && !bytes.Equal(text, judged) && o.hasStarted() {
			judged = text
			c, err := config.Load(path)
			if err == nil {
				if err = o.recordSettings(c); err != nil {
					judged = nil // The disk may soon have room.
				}
			}
			if err != nil {
				refused.Set(1)
				o.log.Error("refusing the changed configuration, and keeping the old one", "error", err)
			} else {
				o.apply(c)
				refused.Set(0)
				o.log.Info("took the limits of the changed configuration; other settings need a restart")
			}
		}
		last = text
	}
	return nil
}

// weigh is [acme.Server.Weigh], once there is a server.
func (o *Operator) weigh(owner line.Owner) line.Weights {
	if !o.hasStarted() {
		return line.Weights{Source: 1, Account: 1}
	}
	return o.acmeServer.Weigh(owner)
}
