package operator

import (
	"context"
	"fmt"
	"slices"

	"blindcohort/internal/forecasting/features"
	"blindcohort/internal/forecasting/models"
	"blindcohort/internal/learning/centroids"
	"blindcohort/internal/protocol"
	"blindcohort/internal/protocol/control"
)

const (
	// minColdResponseRange is the distance that separates two kinds of home; see [features.Signature].
	minColdResponseRange = 0.3
	// minWeatherDayCount exceeds the days of a forecast, from which no response to cold follows.
	minWeatherDayCount = 30
)

// checkRestoredWeather returns an error if the groups of backup need weather that neither it nor the cluster has. The backups of
// earlier releases have none.
func (c *Client) checkRestoredWeather(ctx context.Context, backup *control.Backup) error {
	if len(backup.PublicData) > 0 || !models.IsForecaster(backup.Optimizer.GetRecipe().Name) {
		return nil
	}
	return c.checkGroupWeather(ctx, backup.Optimizer.CopyModels().Centroids)
}

func (c *Client) checkGroupWeather(ctx context.Context, groups []centroids.Centroid) error {
	var responses []float32
	for _, group := range groups {
		if group.Size > 0 && len(group.Values) == models.SignatureCount {
			responses = append(responses, group.Values[features.ColdResponseIndex])
		}
	}
	if len(responses) == 0 || slices.Max(responses)-slices.Min(responses) < minColdResponseRange {
		return nil
	}
	var publicData []byte
	if err := c.CallCoordinator(ctx, func(coordinator control.Group) (err error) {
		publicData, err = coordinator.GetPublicData(ctx)
		return err
	}); err != nil {
		return fmt.Errorf("read the cluster's weather: %w", err)
	}
	if days := control.NewWeatherStatus(publicData); days != nil && days.DayCount >= minWeatherDayCount {
		return nil
	}
	return protocol.Errorf(protocol.Conflict, "the backup has no weather and the cluster under %d days, so training would merge the groups that differ in their response to cold: "+
		"publish the last year with `blindcohort operator weather WEATHER_FILE` first, or pass --allow-no-weather if they were trained without", minWeatherDayCount)
}
