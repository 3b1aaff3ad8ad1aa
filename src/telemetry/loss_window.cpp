#include "telemetry/loss_window.hpp"

#include <cmath>

namespace ridgecast::telemetry {
namespace {

/// Crowds cause up to this much loss.
constexpr double kOrdinaryLossRatio = 0.4;
/// Loss counts as high once a window shows the first ratio, and until none shows the second.
constexpr double kHighLossRatio = 0.58;
constexpr double kRecoveredLossRatio = 0.52;
/// The standard deviations by which that window must exceed kOrdinaryLossRatio.
constexpr double kMinDeviationCount = 3;
/// The share of broadcasts that hidden terminals destroy on a channel that is always busy.
constexpr double kCollisionRatio = 0.4;
constexpr double kMinUnicastAttemptCount = 8;
constexpr std::size_t kProbingWindowSeconds = 2;

}  // namespace

void LossWindow::add_sample(const std::vector<NeighborInfo>& neighbors, double busy_ratio,
                            UnicastTotals unicast_totals) {
  unicast_totals_.push_back(unicast_totals);
  std::map<Neighbor, History> previous = std::exchange(histories_, {});
  for (const NeighborInfo& info : neighbors) {
    Counts totals{static_cast<double>(info.received_broadcast_count + info.missed_broadcast_count),
                  static_cast<double>(info.missed_broadcast_count)};
    History& history = histories_[info.neighbor] = std::move(previous[info.neighbor]);
    history.set_capacity(kMaxWindowSeconds + 1);
    // The counts start again when the neighbour restarts.
    if (!history.empty() && totals.sent_count < history.front().sent_count) history.clear();
    if (!history.empty()) {
      const Counts& last = history.front();
      totals.collision_count = last.collision_count +
                               (totals.sent_count - last.sent_count) * kCollisionRatio * busy_ratio;
    }
    history.push_front(totals);
  }

  const auto is_high = [&](Counts counts) {
    counts = {counts.sent_count - counts.collision_count,
              counts.missed_count - counts.collision_count};
    if (has_high_loss_) return counts.get_loss_ratio() >= kRecoveredLossRatio;
    const double expected_count = kOrdinaryLossRatio * counts.sent_count;
    const double deviation = std::sqrt(expected_count * (1 - kOrdinaryLossRatio));
    return counts.get_loss_ratio() >= kHighLossRatio &&
           counts.missed_count >= expected_count + kMinDeviationCount * deviation;
  };
  // A node with many neighbours has enough evidence in a short window.
  window_seconds_ = kMinWindowSeconds;
  while (window_seconds_ < kMaxWindowSeconds && !is_high(count_all_links(window_seconds_))) {
    ++window_seconds_;
  }
  const Counts counts = count_all_links(window_seconds_);
  // RTS/CTS protects unicasts from collisions, but not from a bad antenna.
  const bool is_refuted =
      !has_high_loss_ && busy_ratio >= kAmbiguousBusyRatio && are_unicasts_succeeding();
  has_high_loss_ = is_high(counts) && !is_refuted;
  loss_ratio_ = counts.get_loss_ratio();
}

bool LossWindow::are_unicasts_succeeding() const {
  const UnicastTotals& first = unicast_totals_.front();
  const UnicastTotals& last = unicast_totals_.back();
  const double attempt_count = last.attempt_count - first.attempt_count;
  return attempt_count >= kMinUnicastAttemptCount &&
         last.failure_count - first.failure_count < kRecoveredLossRatio * attempt_count;
}

bool LossWindow::needs_more_samples() const {
  return !has_high_loss_ &&
         count_all_links(kProbingWindowSeconds).get_loss_ratio() >= kRecoveredLossRatio;
}

double LossWindow::get_link_loss_ratio(Neighbor neighbor) const {
  const auto found = histories_.find(neighbor);
  return found == histories_.end() ? 0
                                   : count_recent(found->second, window_seconds_).get_loss_ratio();
}

LossWindow::Counts LossWindow::count_recent(const History& history, std::size_t window_seconds) {
  const Counts& start = history[std::min(window_seconds, history.size() - 1)];
  return {history.front().sent_count - start.sent_count,
          history.front().missed_count - start.missed_count,
          history.front().collision_count - start.collision_count};
}

LossWindow::Counts LossWindow::count_all_links(std::size_t window_seconds) const {
  Counts total;
  for (const auto& [neighbor, history] : histories_) {
    const Counts counts = count_recent(history, window_seconds);
    total.sent_count += counts.sent_count;
    total.missed_count += counts.missed_count;
    total.collision_count += counts.collision_count;
  }
  return total;
}

}  // namespace ridgecast::telemetry
