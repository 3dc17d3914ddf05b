package control_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"blindcohort/internal/protocol/control"
	"blindcohort/internal/replica"
)

func TestPollsOfASilentReplicaDoNotAccumulateDials(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var dialCount atomic.Int64
		client := control.NewClient(nil, func(ctx context.Context, _ string) (net.Conn, error) {
			dialCount.Add(1)
			defer dialCount.Add(-1)
			<-ctx.Done()
			return nil, ctx.Err()
		})
		defer client.Close()
		for range 60 {
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
			_, _ = client.NewGroup("127.0.0.1:1").GetReplicaStatus(ctx) // always times out
			cancel()
		}
		if count := dialCount.Load(); count > 3 {
			t.Errorf("%d dials are in progress, expected at most 3", count)
		}
	})
}

func TestSilentFirstReplicaDoesNotUseUpTheDeadline(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
		defer cancel()
		var dialCount atomic.Int64
		client := control.NewClient(nil, func(context.Context, string) (net.Conn, error) {
			dialCount.Add(1)
			<-ctx.Done()
			return nil, ctx.Err()
		})
		defer client.Close()
		err := client.NewGroup("127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3").AllowRounds(ctx, 0)
		if count := dialCount.Load(); count != 3 {
			t.Errorf("%d replicas were dialed, expected 3: %v", count, err)
		}
	})
}

func TestEveryRequestLeavesTimeForTheOtherReplicas(t *testing.T) {
	for name, call := range map[string]func(context.Context, control.Group) error{
		"backup":      func(ctx context.Context, g control.Group) error { _, err := g.GetBackup(ctx); return err },
		"newest task": func(ctx context.Context, g control.Group) error { _, err := g.GetNewestTask(ctx); return err },
		"replacement": func(ctx context.Context, g control.Group) error { return g.ReplaceMember(ctx, 1, replica.Member{}) },
		"large body": func(ctx context.Context, g control.Group) error {
			return g.ChangeTask(ctx, &control.TaskChange{Backup: newBackup()})
		},
		"new shard": func(ctx context.Context, g control.Group) error {
			return g.AddShard(ctx, "127.0.0.1:4", "127.0.0.1:5", "127.0.0.1:6")
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
				defer cancel()
				var dialCount atomic.Int64
				client := control.NewClient(nil, func(context.Context, string) (net.Conn, error) {
					if ctx.Err() == nil {
						dialCount.Add(1)
					}
					<-ctx.Done()
					return nil, ctx.Err()
				})
				defer client.Close()
				err := call(ctx, client.NewGroup("127.0.0.1:1", "127.0.0.1:2", "127.0.0.1:3"))
				if count := dialCount.Load(); count != 3 {
					t.Errorf("%d replicas were dialed in time, expected 3: %v", count, err)
				}
			})
		})
	}
}
