package e2e_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"blindcohort/internal/meter"
	"blindcohort/internal/operator/localcluster"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/client"
	"blindcohort/internal/protocol/control"
	"blindcohort/internal/protocol/wire"
	"blindcohort/internal/server"
	"blindcohort/internal/tests/clustertest"
)

// processCluster is a cluster of real server processes, whose meters pass one route in batches.
type processCluster struct {
	operatorShell
	ctx                context.Context
	executable         string
	processes          map[*localcluster.Server]*localcluster.Process
	coordinator, shard []*localcluster.Server
	round              protocol.RoundID
	waitForHomes       func()
	batches            []*meterBatch
	releasedMeterCount int
	pollsForResult     bool        // each home waits for the end of the round, as the meter command does
	omitsReceipts      atomic.Bool // the homes' polls present no receipt
}

type meterBatch struct {
	size      int
	released  chan struct{}
	completed sync.WaitGroup
}

// batchSizes lets the count fall from 250 to 150, and then rise to 500, which is enough for a result.
var batchSizes = []int{150, 100, 350}

func TestLostMajority(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("runs two rounds for each of ten faults")
	}
	const reportedLoss = "shard-0 lost committed state: replicas [1 2], a majority"
	for name, run := range map[string]func(*processCluster){
		"two empty disks": func(c *processCluster) {
			c.leaveThirdReplicaBehind(protocol.RouteRecord, nil)
			c.waitForReceipts()
			c.killAndEdit(c.shard[:2], c.eraseDisk)
			c.expectRefusal(reportedLoss, "it lacks 100 receipted updates")
		},
		"two empty disks after a reboot, unseen by the coordinator": func(c *processCluster) {
			c.leaveThirdReplicaBehind(protocol.RouteRecord, c.coordinator)
			c.killAndEdit(c.shard[:2], c.eraseDisk, c.eraseWitness)
			c.expectShardLoss(control.Unknown, reportedLoss, "halted")
		},
		"two old disks, unseen by the coordinator": func(c *processCluster) {
			c.leaveThirdReplicaBehind(protocol.RouteRecord, c.coordinator)
			c.killAndEdit(c.shard[:2], c.restoreDisk)
			c.expectShardLoss(control.Unknown, reportedLoss, "halted")
		},
		"two old disks after a reboot, and the count rises again before a new leader looks": func(c *processCluster) {
			c.leaveThirdReplicaBehind(protocol.RouteRecord, nil)
			c.waitForReceipts()
			c.kill(c.coordinator...)
			c.killAndEdit(c.shard[:2], c.restoreDisk, c.eraseWitness)
			c.start(c.shard...)
			c.commitBatch(500)
			c.expectShardLoss(control.Unknown, "shard-0 lost committed state: it lacks 100 receipted updates", "halted")
		},
		"three bootstrapped disks after a reboot": func(c *processCluster) {
			c.leaveThirdReplicaBehind(protocol.RouteRecord, nil)
			c.killAndEdit(c.shard, c.eraseDisk, c.eraseWitness, c.bootstrapDisk)
			c.expectRefusal("its roster no longer starts with the 600 check-ins")
		},
		"two empty disks in check-in": func(c *processCluster) {
			c.leaveThirdReplicaBehind(protocol.RouteCheckIn, nil)
			c.killAndEdit(c.shard[:2], c.eraseDisk)
			c.expectRefusal(reportedLoss)
		},
		"two empty disks after the seal": func(c *processCluster) {
			c.openRound(protocol.RouteRange)
			c.waitForPhase(protocol.PhaseAttest)
			c.killAndEdit(c.shard[:2], c.eraseDisk)
			c.start(c.shard...)
			c.WaitForSummary(c.ctx, c.round)
			c.expectRefusal(reportedLoss)
		},
		"two empty disks between rounds": func(c *processCluster) {
			c.killAndEdit(c.shard[:2], c.eraseDisk)
			c.start(c.shard...)
			c.expectResult()
			c.expectSuccess("status", "shard-0, between rounds, so no round was refused")
		},
		"tolerated: every machine reboots, and one disk per group is empty": func(c *processCluster) {
			c.leaveThirdReplicaBehind(protocol.RouteRecord, nil)
			c.killAndEdit(c.Layout.ListServers(), c.eraseWitness)
			c.eraseDisk(c.coordinator[0])
			c.eraseDisk(c.shard[0])
			summary := c.finishRound()
			c.CheckTotals(c.ctx, summary)
			if summary.Outcome != control.Published || summary.ReceiptCount != len(c.Homes) {
				c.t.Errorf("summary is %+v, expected a result from all homes", summary)
			}
			c.expectTexts("metrics", c.readLeaderMetrics(), []string{`state_losses_total{group="shard-0"} 0`, `state_losses_total{group="coordinator"} 0`})
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(startProcessCluster(t))
		})
	}
}

func startProcessCluster(t *testing.T) *processCluster {
	c := &processCluster{
		operatorShell: newOperatorShell(t, clustertest.Options{}), executable: clustertest.BuildProgram(t),
		processes: map[*localcluster.Server]*localcluster.Process{},
	}
	c.ctx, c.coordinator, c.shard = c.NewContext(), c.Layout.Groups[0], c.Layout.Groups[1]
	for _, member := range c.Layout.ListServers() {
		c.StopServer(member)
	}
	t.Cleanup(func() { c.kill(c.Layout.ListServers()...) })
	c.start(c.Layout.ListServers()...)
	return c
}

// start starts those of members that are not running.
func (c *processCluster) start(members ...*localcluster.Server) {
	for _, member := range members {
		if c.processes[member] == nil {
			process, err := member.Start(exec.CommandContext(c.t.Context(), c.executable, "server", "--config", member.ConfigPath))
			c.Check(err)
			c.processes[member] = process
		}
	}
}

func (c *processCluster) kill(members ...*localcluster.Server) {
	for _, member := range members {
		if process := c.processes[member]; process != nil {
			_ = process.Kill() // it has already exited if the test has ended
			<-process.Done()
			delete(c.processes, member)
		}
	}
}

// killAndEdit kills all members, and then applies the edits to each.
func (c *processCluster) killAndEdit(members []*localcluster.Server, edits ...func(*localcluster.Server)) {
	c.kill(members...)
	for _, member := range members {
		for _, edit := range edits {
			edit(member)
		}
	}
}

func (c *processCluster) eraseDisk(member *localcluster.Server) {
	c.Check(os.RemoveAll(member.DataDirectory))
}

// eraseWitness has the effect of a reboot.
func (c *processCluster) eraseWitness(member *localcluster.Server) {
	c.Check(os.RemoveAll(member.WitnessDirectory))
}

func (c *processCluster) bootstrapDisk(member *localcluster.Server) {
	c.Check(server.Bootstrap(member.Config, server.NewEnvironment(nil)))
}

func (c *processCluster) copyDisk(member *localcluster.Server) {
	c.Check(os.CopyFS(member.DataDirectory+".old", os.DirFS(member.DataDirectory)))
}

func (c *processCluster) restoreDisk(member *localcluster.Server) {
	c.eraseDisk(member)
	c.Check(os.Rename(member.DataDirectory+".old", member.DataDirectory))
}

// openRound starts the homes, each of which waits for its batch before it calls heldRoute.
func (c *processCluster) openRound(heldRoute protocol.Route) {
	homes := c.Homes
	for _, size := range batchSizes {
		batch := &meterBatch{size: size, released: make(chan struct{})}
		batch.completed.Add(size)
		for _, home := range homes[:size] {
			complete := sync.OnceFunc(batch.completed.Done)
			home.Config.Network.Intercept = func(ctx context.Context, request *client.Request, send client.Sender) (client.Response, error) {
				if getHeldRoute(request) == heldRoute {
					select {
					case <-batch.released:
					case <-c.ctx.Done():
					}
				}
				if c.omitsReceipts.Load() {
					request.Receipt = nil
				}
				response, err := send(ctx, request)
				isAnswered := request.Route == heldRoute && err == nil && response.Status == http.StatusOK
				if heldRoute == protocol.RouteRecord && hasReceipt(request, response) || heldRoute != protocol.RouteRecord && isAnswered {
					complete()
				}
				return response, err
			}
		}
		c.batches, homes = append(c.batches, batch), homes[size:]
	}
	c.round = c.OpenRound(c.ctx)
	var running sync.WaitGroup
	c.waitForHomes = running.Wait
	for _, home := range c.Homes {
		running.Go(func() {
			if home.Participate(c.ctx); c.pollsForResult && home.Err == nil {
				home.Err = c.pollForResult(home)
			}
		})
	}
}

func (c *processCluster) pollForResult(home *clustertest.Home) error {
	restarted, err := meter.New(home.Config)
	if err != nil {
		return err
	}
	return restarted.Refresh(c.ctx, c.round+1)
}

func hasReceipt(request *client.Request, response client.Response) bool {
	var status protocol.UploadStatus
	return (request.Route == protocol.RouteRecord || request.Route == protocol.RouteCiphertext) &&
		response.Status == http.StatusOK && wire.Unmarshal(response.Body, &status) == nil && status.Receipt != nil
}

func (c *processCluster) releaseBatch() *meterBatch {
	batch := c.batches[0]
	c.batches, c.releasedMeterCount = c.batches[1:], c.releasedMeterCount+batch.size
	close(batch.released)
	return batch
}

func (c *processCluster) completeBatch() { c.releaseBatch().completed.Wait() }

// commitBatch replaces completeBatch while the coordinator is down, when no receipt is issued. It
// returns once the shard's first two replicas have applied uploadCount uploads.
func (c *processCluster) commitBatch(uploadCount int) {
	c.releaseBatch()
	for _, member := range c.shard[:2] {
		c.Check(control.Retry(c.ctx, func() error {
			status, err := c.Client.NewGroup(member.GetSelf().PeerAddress).GetReplicaStatus(c.ctx)
			if err == nil && status.ReceiptCount < uploadCount {
				err = fmt.Errorf("%s has %d uploads, expected %d", member.GetName(), status.ReceiptCount, uploadCount)
			}
			return err
		}))
	}
}

// leaveThirdReplicaBehind commits the second batch on the shard's first two replicas alone, after
// copying their disks. The third replica and absentMembers are down during that batch, and stay down.
func (c *processCluster) leaveThirdReplicaBehind(heldRoute protocol.Route, absentMembers []*localcluster.Server) {
	c.openRound(heldRoute)
	c.completeBatch()
	c.kill(absentMembers...)
	c.killAndEdit(c.shard, c.copyDisk)
	c.start(c.shard[:2]...)
	if len(absentMembers) > 0 {
		c.commitBatch(batchSizes[0] + batchSizes[1])
	} else {
		c.completeBatch()
	}
}

func (c *processCluster) waitForReceipts() {
	_, err := c.WaitForStatus(c.ctx, func(status *control.Status) bool { return status.ReceiptCount == c.releasedMeterCount })
	c.Check(err)
}

func (c *processCluster) waitForPhase(phase protocol.Phase) {
	_, err := c.WaitForStatus(c.ctx, func(status *control.Status) bool { return status.Phase == phase.String() })
	c.Check(err)
}

// finishRound starts all servers, releases all homes, and waits until every server has left the round.
func (c *processCluster) finishRound() control.RoundSummary {
	c.start(c.Layout.ListServers()...)
	for len(c.batches) > 0 {
		c.releaseBatch()
	}
	summary := c.WaitForSummary(c.ctx, c.round)
	c.waitForHomes()
	_, err := c.WaitForStatus(c.ctx, localcluster.HasCaughtUp)
	c.Check(err)
	return summary
}

// expectRefusal checks that the round is refused, that an operator sees why, and that the next has a result.
func (c *processCluster) expectRefusal(expectedReasons ...string) {
	c.expectShardLoss(control.Refused, expectedReasons...)
}

// expectShardLoss takes the outcome of the round, which is unknown if the coordinator has restarted in it.
func (c *processCluster) expectShardLoss(expectedOutcome control.Outcome, expectedReasons ...string) {
	summary := c.finishRound()
	if summary.Outcome != expectedOutcome {
		receiptCount := len(slices.DeleteFunc(slices.Clone(c.Homes), func(home *clustertest.Home) bool { return home.Result.Receipt == nil }))
		c.t.Fatalf("the round is %s with %d updates, and %d homes hold a receipt; expected %s", summary.Outcome, summary.ReceiptCount, receiptCount, expectedOutcome)
	}
	c.expectSuccess("status", append(expectedReasons, "Lost state", ", in step ", ", which the loss ended")...)
	c.expectRecovery(1)
}

// expectRecovery runs the round after a loss, and checks that the log, the status and the metrics report lossCount groups.
func (c *processCluster) expectRecovery(lossCount int) {
	var log []byte
	for _, member := range c.coordinator {
		content, err := os.ReadFile(filepath.Join(member.Directory, localcluster.LogFileName))
		c.Check(err)
		log = append(log, content...)
	}
	c.expectTexts("the log", string(log), []string{"a group has lost committed state"})
	c.expectResult()
	records := c.getReport().StateLosses
	if len(records) != lossCount {
		c.t.Fatalf("the losses are %+v, expected %d", records, lossCount)
	}
	for _, record := range records {
		c.expectTexts("metrics", c.readLeaderMetrics(), []string{fmt.Sprintf("state_losses_total{group=%q} 1", record.Group)})
	}
}

func (c *processCluster) expectResult() {
	round := c.OpenRound(c.ctx)
	waitForHomes := c.StartHomes(c.ctx)
	summary := c.WaitForSummary(c.ctx, round)
	waitForHomes()
	if c.CheckTotals(c.ctx, summary); summary.Outcome != control.Published {
		c.t.Errorf("summary is %+v, expected a result", summary)
	}
}

// readLeaderMetrics concatenates the metrics of the coordinator's replicas, of which only the leader
// describes the cluster.
func (c *processCluster) readLeaderMetrics() (metrics string) {
	for _, member := range c.coordinator {
		request, err := http.NewRequestWithContext(c.ctx, http.MethodGet, "http://"+member.OperationsAddress+"/metrics", nil)
		c.Check(err)
		response, err := http.DefaultClient.Do(request)
		c.Check(err)
		body, err := io.ReadAll(response.Body)
		c.Check(errors.Join(err, response.Body.Close()))
		metrics += string(body)
	}
	return metrics
}
